# SHUTDOWN-F2: a handover abandons results if none has committed yet (open)

**Found by** the independent shutdown tester. With 200 responses of 900 KB and links of 15 MB/s, the leader handed over 2 s
after the last response, and exited after 3.7 s of its 13 s. 83 calls ended as unknown and 109 were repeated, against CALL-12.

**Cause, by reading.** `ServiceQueue.getRemainingAttemptNanos` counts uncommitted results only if their owner has committed one in
the last 3 s. If all responses arrive before the first commit, it returns 0. `CallDrain.advance` then starts its timeout of 2 s, and
ignores later commits.

**No fix was tried.**

**No test yet.** No deterministic trigger was found in the time available. Two were tried in the simulator, with 300 responses of
300 KB. Periodically blocked links ended the leader's term, so calls also ended as unknown without a shutdown. Periodic disk stalls
either lost no result, or had the same defect. A simulated bandwidth limit is the next thing to try.
