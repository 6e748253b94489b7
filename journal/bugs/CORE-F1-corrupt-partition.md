# CORE-F1: one corrupt row discarded a node's whole store

- **Found by** the independent core audit, from a suspected cause. Damage to different partitions on two nodes left every partition without a majority.
- **Cause:** corruption marks the whole store, and the next start replaced it with an empty one.
- **Fix:** `StoreRepair` opens each partition's column family alone and read-only, reads all of its rows, and copies the intact partitions into a new store. Two renames then exchange the stores, and a restart completes them.
- **Rejected:** a marker per partition. RocksDB does not open while one table file is missing, and a compaction reports its error through any partition's checkpoint.
- **Tests:** `StoreRepairTest`, and `DiskRecoveryTest.intactPartitionsSurviveCorruptionThatEveryNodeHasFound`.
- **Cost and limits:** that start reads the store twice and writes it once before the node listens.

## The manifest

- **Symptom:** damage to RocksDB's manifest, which all partitions share, still cost all of them. A truncation could silently open an earlier state.
- **Fix:** `ManifestMirror` copies the manifest's new bytes every 20 ms and on closing, with checksums. A start rewrites the parts of the manifest that differ, and a lost `CURRENT` file. A mirror of another manifest is ignored, and that of a restored directory is [checked first](DELTA-F1-mirror-of-a-copy.md).
- **Rejected, by reading:** rebuilding from the table files. Ingested ones record neither their column family nor their sequence number. A synced mirror would add an fsync to each checkpoint.
- **Tests:** `StoreRepairTest`, and `DiskRecoveryTest.dataSurvivesDamageToEveryNodesManifest`.
- **Cost and limits:** a thread, and the manifest's size again. If the damage includes the last bytes before a crash, which the mirror lacks, the partitions that they concern are older or lost on that node. If the mirror is damaged too, or both other files are missing, the store is set aside whole, as before.
