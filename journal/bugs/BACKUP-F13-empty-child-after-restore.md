# BACKUP-F13: a recovery replaced a restored child by an empty copy

Found by a model tester of backups. In a restored cluster, `recover` ran while the only node of a split's child was down. The child did not serve when that node returned with its data.

**Cause.** `RecoveryPlanner.findEmptySource` took the restore for a recovery in which the parent may have lost the cutover, after which a child needs no data.

**Fix.** It ignores a recovery that has no source node and that the child shares, which is how a restore marks all groups.

**Cost.** None.

**Test.** `SplitRestoreTest.recoveryOfARestoredClusterWaitsForAChildsOnlyCopy`.
