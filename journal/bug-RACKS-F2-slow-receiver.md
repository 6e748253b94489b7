# RACKS-F2: a spare node with a slow disk blocks rebuilds (open)

**Found by** the independent tester of zones and rebuilds. With fsyncs of 700 ms on one spare node, none of a dead node's 12
replicas was rebuilt in 145 s, and a healthy spare stayed empty. `status` gave no reason.

**Cause.** Under load, the learner never satisfies `Replicator.isCaughtUp`. `MoveScheduler` redirects a move only for a receiver that
is ineligible or low on disk space, and a move has no timeout.

**No fix was tried.**

**Expected failure.** `DegradedDiskTest.rebuildLeavesASlowReceiver`.
