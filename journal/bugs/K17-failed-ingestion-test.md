# K17: the test of a failed ingestion failed with tiered compaction

**Found** during development, in an [experiment](../point-row-store.md) that was dropped. It is no bug of the product.

**Symptom.** With RocksDB's universal compaction, `failedIngestionThatReachedTheManifestLeavesThePreviousCheckpoint` finds checkpoint 0
instead of 1. That repeated in three of three runs.

**Cause.** The test opens the database once more between the ingestion and the deletion of its file. That writes a new manifest, whose only
version has both table files. Universal compaction had put the second into level 5, and the recovery then deleted the first one too.
With leveled compaction the test passes, presumably because the file is in level 0, whose newest files may be missing.

A node has no opening in between: the failed ingestion writes the marker, and the next opening recovers from the old manifest. With
the marker written that way, the test also passes with universal compaction.

**Fix.** None needed.
