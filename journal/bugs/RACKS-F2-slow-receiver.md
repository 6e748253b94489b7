# RACKS-F2: a spare node with a slow disk blocked rebuilds

**Found by** the independent audit of zones and rebuilds. With fsyncs of 700 ms on one spare node, none of a dead node's 12
replicas was rebuilt in 145 s, and a healthy spare stayed empty. `status` gave no reason.

**Cause.** Under load, the learner never satisfies `Replicator.isCaughtUp`. `MoveScheduler` redirected a move only for a receiver that
was ineligible or low on disk space.

**Fix.** `SlowReceivers` counts the time in which the receiver of a repair or drain reports no wait reason, and yet is not promoted.
After 30 s the controller logs the node, and plans as if its disk were low, for 5 minutes or until it is promoted. A move that
has left two receivers has no timeout, because its leader may be the cause.

**Rejected.** A timeout for the whole move would restart the copy of every large partition.

**Failed attempt.** That alone passed the audit's script, but not the test, whose disk counts as stalled during half of each write.
The idle control group promoted that node, needed it for a quorum beside the dead voter, and lost its leader. While a voter is out of
sync, a learner must now have been ready for 1.5 s, which outlasts the detection of a stall.

**Tests.** `DegradedDiskTest.rebuildLeavesASlowReceiver`, and three in `ControllerTest`, from
`rebuildLeavesASlowReceiverOnlyAfterItsCopyHasEnded` on.

**Cost and limits.** Each rebuilt replica votes one second later. A receiver that never ends its copy or its catch-up is not left,
and neither is that of a move that only balances. `status` does not name a slow receiver.
