# CI-F5: a move waited for a replay that had no capacity

**Found by** CI. The short `rebalance` scenario waited 90 s for the replicas of a dead node to be rebuilt. Its logs were not kept, so
the cause comes from reruns under CPU contention. On two cores, `3f50a6f` passed in 76 s, while `ea9053c3` had moves of 90 and 96 s, and failed.

**Wrong guesses.** A deadlock in the controller was the first suspect, because one simulator seed had a move that never ended. That was
[another bug](SIM-F1-removed-controller.md), which needs a removed node that keeps running. The second was a more expensive checkpoint, but the
checkpoint threads of both versions took about the same CPU time.

**Cause.** A status line per second showed the slow receivers as `LAGGING`, with the whole log on disk and over 1,500 entries to apply. While a leader
still had its first entry, a new replica got no snapshot, and replayed all history beside the live input. It gained only its node's spare
capacity, and the scenario's 64 KiB of `limits.dirty-state` leave little. Earlier releases reported such a replica as healthy at intervals. Since
the fix of [ARCHIVE-F8](ARCHIVE-F8-apply-lag.md) it lags until the replay ends, and was not promoted. So this was a regression:
a saturated cluster did not restore a dead node's redundancy.

**Fix.**
- A joining replica with an empty log starts from the leader's checkpoint, and gets the journal with it, as it does once the log has been truncated.
  An emptied voter still replays, because its snapshot would lack the journal.
- A learner that replaces a dead voter does not report its backlog until it votes. Its log must still keep up, and a low disk still excludes it.

**Rejected.** Promoting every `LAGGING` learner in the leader: that state also means a low disk or a shutdown. Running fewer scenarios at a time:
that would change a failing fault test, and hide the regression.

**Test.** `MoveCatchUpTest`. Two cases fail without the fix, and two show what must still wait. With the first half of the fix, `rebalance` passed 4 of 4 runs on
two cores and 9 of 9 on 2.5 cores each. The longest move in the logs that we read took 10 s.

An independent audit slowed a receiver's application of entries. A rebuild and a drain had not ended after 101 and 70 s; with the fix they took 22 and 4 s (one run each).
That audit also found [CATCHUP-F1](CATCHUP-F1-unsynced-journal.md) and [F2](CATCHUP-F2-slow-journal-sync.md) in the snapshots that young clusters now use.

**Later runs.** `ScenarioTest` passed with its schedule unchanged. So did one more run without the fix, which shows that the failure is rare on 32 idle cores.

**Cost.** A move in a young cluster reads the leader's rows as well as its log. Rebuilding an idle partition with 280 MB of input took 35 s instead of 20 s, both with a dead-node timeout of 15 s (one run each). A rebuild can now end on a node that lacks the CPU time for it; `status`
then shows that replica as out of sync. A drain of a live node still waits until the receiver has applied its backlog.
