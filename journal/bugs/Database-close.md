# Closing the state store waits for compactions

**Found by** an independent audit, by reading the code, without a reproduction on a real node.

**Cause.** `close` waits for all operations, including a manual compaction and a checkpoint that waits for compaction.

**Fix.** `close` aborts the compactions, and ends that wait. It still waits for a write that the disk does not
complete, because freeing native objects under it would crash the JVM.

**Test.** `DiskSpaceTest.closeEndsTheWaitOfACheckpointForCompaction`.

**Cost.** The aborted compaction is repeated after the restart.
