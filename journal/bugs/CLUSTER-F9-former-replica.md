# CLUSTER-F9: `force-recover` on a former replica gave a partition two leaders

- **Found by** the independent cluster audit. Dead node 3 had been replaced by node 4, and the command ran on both. Both served, and 200 of 600 events were deleted later.
- **Cause:** node 3 did not know node 4, and node 4 never contacted a dead member.
- **Fix:** a node that awaits the first election of a recovery exchanges placements with all members, and the controller does so with silent ones. Node 3 learns of the move within the 3 s before its election. If it has served nevertheless, its log has a recovery that the other history lacks, and `HistoryGuard` stops it instead of deleting the replica.
- **Failed attempt:** the controller first contacted only dead members, which left node 3 alone until `cluster.dead-node-timeout`.
- **What cannot be fixed:** while node 4 is down or cut off, node 3 cannot tell this run from one in which it is the last survivor, and must serve. The same holds after `node remove`, once node 4's own recovery has ended, because nobody contacts a removed node then.
- **Tests:** `StaleCopyTest.forcedRecoveryOnAFormerReplicaElectsNoSecondLeader`, `formerReplicaIsToldOfAReplacementThatItDoesNotKnow`, `formerReplicaThatHasServedAloneIsNotDeleted` and `formerReplicaThatMissedARecoveryDeletesItsReplica`.
- **Cost:** one connection attempt per silent member and report interval.

**Since [the online recovery](../recovery.md):** A recovery refuses silent members, and has one source (`StaleCopyTest`).
