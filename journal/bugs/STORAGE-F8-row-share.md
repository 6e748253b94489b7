# STORAGE-F8: replicas keep their share of memory after scaling in

**Found by** the independent storage audit: a node that went from 4 to 14 replicas without a restart ran out of heap.

**Cause.** A replica's share of `limits.dirty-state` was computed once, at its creation.

**Fix.** `LocalPartitions` recomputes the share with each placement. A replica whose share shrinks checkpoints its
changes, and `RowCache` frees its oversized tables, also while the replica is idle.

**Test.** `ResourceLimitTest.replicasThatANodeGainsShareItsMemoryForRows` and `RowCacheBoundTest`.

**Cost.** Some checkpoints come early after a move.
