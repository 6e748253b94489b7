# SHUTDOWN-F2: a handover abandons results if none has committed yet

**Found by** the independent shutdown audit. With 200 responses of 900 KB and links of 15 MB/s, the leader handed over 2 s
after the last response, and exited after 3.7 s of its 13 s. 83 calls ended as unknown and 109 were repeated, against CALL-12.

**Cause.** `ServiceQueue.getRemainingAttemptNanos` counts uncommitted results only if their owner has committed one in
the last 3 s. If all responses arrive before the first commit, it returns 0. `CallDrain.advance` then starts its timeout of 2 s, and
ignores later commits.

**Fix.** After its 2 s, `CallDrain` asks `CallScheduler.hasCommittableResult`. It waits for an uncommitted result until the longest
service timeout plus 2 s after the start of the drain, which is within MEMBER-7's bound. Beyond that, it waits only while results of
any partition on the node keep committing, because partitions share their links. A stalled disk or state machine ends the wait as
before.

**Test.** `ShutdownDeadlineTest.handoverWaitsForResultsThatAllArriveBeforeTheFirstCommit`, with the new
`SimulatedNetwork.limitBandwidth`.

**Failed triggers.** Periodically blocked links ended the leader's term, so calls also ended as unknown without a shutdown. Periodic
disk stalls either lost no result, or had the same defect. Zero-filled responses were compressed, and did not fill the link.

**Cost.** A leader that keeps its term but cannot commit a result hands over up to one service timeout later. A burst that needs longer
than the bound now delays the exit, as in AUDIT-F5, instead of losing its results.
