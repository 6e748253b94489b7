# STORAGE-F5: every scan of a map passed all its removed entries

**Found by** the independent storage audit.

**Symptom.** With 1,980,000 removed entries, reading the first one took 1.4 s under the partition's monitor. Beside 30 such reads,
another key's timer was 30 s late.

**Cause.** Both the changes in memory and RocksDB step over each tombstone.

**Fix.** `EmptyRanges` remembers up to 256 ranges without a row that took a scan 1 ms or more, and later scans seek past them. Setting
a row splits its range. The ranges outlast checkpoints and terms.

The first scan on each replica still passed them all. So 262,144 tombstones in memory now start a checkpoint, and `TombstoneCompactor`
compacts a partition whose table files hold that many, if they are a sixteenth of its entries. Until that compaction has ended, and below those
bounds, a first scan costs what it did: 0.7 s per million, by the figure above.

**Rejected without a run.** Compacting the range of each long run of deletions: fired timer hints form one in every checkpoint. Releasing the
monitor during a scan: clients' reads run on the partition's own thread.

**Test.** `TombstoneScanTest`, `RowCacheModel`, `ReplicatedRowsTest.manyDeletionsCauseACheckpoint` and
`RocksDbStateStoreTest.firstScanAfterARestartPassesFewTombstones`. The last replaces an expected failure of that name, whose mock store
could never compact. It has the same limit, and reads RocksDB's own count.

**Cost.** Two readings of the clock per scanned row, a lookup in a small tree per ordered write, and up to 16 rewritten entries per
deletion. Not measured.

**The first scan stays open.** Bounding each step needs the key at which RocksDB stopped. `max_skippable_internal_keys` ends an iterator, but the Java binding (11.8.1) cannot read its
`internal-key` property, and its `SstFileWriter` cannot write a range deletion. Not built: repeating a scan that hits that limit outside the partition's monitor, with clients' reads deferred meanwhile.
