# REPLICA-F1: a leader whose reads blocked kept its partitions

**Found by** a model tester, with reads of the `state` directory that blocked for 30 s. Nothing was processed meanwhile, a timer was 29.7 s late,
and the node stayed ready.

**Cause.** A replica's health covered the log's writes and the wait for a checkpoint. A blocked read stops the input, so the rows never fill and
nothing waits to be applied. Reads of the log had no check either. A leader that did decide to hand over then waited for its calls and for a
commit, which a blocked worker never makes.

**Fix.** Both stores count their running reads in a `ReadTracker`. One that lasts 1.5 s makes the whole node avoid leadership, since it can hold
the workers that other partitions need. The node is then not ready, and `status` names the store. A partition that waits for such a read waits at most 0.5 s for its calls.
At first, every stalled leader did ([NODE2-F3](NODE2-F3-stall-abandons-calls.md)).

| option | verdict |
| --- | --- |
| A start time per read | A clock read and a shared set on the path of every cold row |
| Counts of started and finished reads | They miss one blocked read among others that complete, which is the case of a bad sector |
| **Two alternating counters** | Chosen. A read costs two atomic additions, and a tick switches only when the older counter is 0 |

**Result.** On real nodes, the longest gap was 2.3 s, and the timer was 5 ms late.

**Cost.** An at-most-once call that is in flight 0.5 s after the decision ends as unknown, as in any failover.

**Tests.** `StateReadStallTest.leaderWithBlockedReadsHandsOver`, `ReadTrackerTest`.
