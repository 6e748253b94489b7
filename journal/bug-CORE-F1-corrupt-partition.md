# CORE-F1: one corrupt row discarded a node's whole store

- **Found by** the independent core tester, from a suspected cause. Damage to different partitions on two nodes left every partition without a majority.
- **Cause:** corruption marks the whole store, and the next start replaced it with an empty one.
- **Fix:** `StoreRepair` opens each partition's column family alone and read-only, reads all of its rows, and copies the intact partitions into a new store. Two renames then exchange the stores, and a restart completes them.
- **Rejected:** a marker per partition. RocksDB does not open while one table file is missing, and a compaction reports its error through any partition's checkpoint.
- **Tests:** `StoreRepairTest`, and `DiskRecoveryTest.intactPartitionsSurviveCorruptionThatEveryNodeHasFound`.
- **Cost and limits:** that start reads the store twice and writes it once before the node listens. Damage to RocksDB's manifest, which all partitions share, still costs all of them.
