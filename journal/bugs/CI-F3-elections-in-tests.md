# CI-F3: two tests failed once on a starved machine

**Found** in a full run at a load average of 130 on 32 cores.

**`RefoundedClusterTest`** got the outcome `unknown` for a refused HTTP `fetch`. That answer needs an attempt that a change of leader
left unanswered. A fetch changes nothing, so it is now always `not_applied`. `QueriesTest.unansweredFetchHasNoEffect` fails without
that. The test's `acknowledge` can still rightly be `unknown` after an election.

**`ShutdownFailureTest`** keeps a node in its shutdown with a slow call, and then breaks its disk. The log shows that the node stopped
leading while the call was open, and exited before its next checkpoint. We infer a lost election. The test now uses one node, which
cannot lose one, and still fails without [its fix](RACES-F3-fatal-error-during-shutdown.md).

**Starved scenarios.** In three such runs, 2, 1 and 12 short scenarios did not drain their load within 90 s. The timelines that we
read show nodes that served 600 of the 1,000 offered events per second, or were disconnected for 25 s without a fault. With a
larger share of the CPU, all 16 passed on the same loaded machine.

**Cost.** None.
