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

**Failed attempt: range deletions.** [The patch](../../experiments/tombstone-ranges) writes a checkpoint with a run of 4,096 tombstones through the memtable, and covers the run
up to its first live row. The expected failure then passes. The table is for 250,000 deletions at the head of a map, with three runs each on shared cores:

| deletions per checkpoint | first scan, without and with the patch | all checkpoints, without and with it |
| --- | --- | --- |
| 250,000 | 59 to 90 ms; 0.2 to 0.3 ms | 53 to 108 ms; 204 to 233 ms |
| 10,000 | 58 to 84 ms; 0.2 to 0.5 ms | 144 to 201 ms; 297 to 370 ms |
| 1,000 | 1 to 3 ms; 3 to 4 ms | 761 to 940 ms; 964 to 997 ms |

It was not kept. The flush drops the covered tombstones, so `TombstoneCompactor` no longer counts them, and the deleted rows keep their space:
`firstScanAfterARestartPassesFewTombstones` fails. Such checkpoints also take two to four times as long, which fired timer hints would cause under any load with many timers.
A next attempt should count the rows under each range, and apply only to maps.
