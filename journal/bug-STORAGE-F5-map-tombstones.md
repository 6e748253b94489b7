# STORAGE-F5: every scan of a map passed all its removed entries (partly fixed)

**Found by** the independent storage tester.

**Symptom.** With 1,980,000 removed entries, reading the first one took 1.4 s under the partition's monitor. Beside 30 such reads,
another key's timer was 30 s late.

**Cause.** Both the changes in memory and RocksDB step over each tombstone.

**Fix.** `EmptyRanges` remembers up to 256 ranges without a row that took a scan 1 ms or more, and later scans seek past them. Setting
a row splits its range. The ranges outlast checkpoints and terms.

**Test.** `TombstoneScanTest`, and `RowCacheModel`, whose clock now makes half of all searches slow. The open part has an expected
failure, `firstScanAfterARestartPassesFewTombstones`.

**Still open.** The first scan on each replica, and after each restart, passes the tombstones that RocksDB has not compacted:
0.7 s per million by the figure above. A compaction that deletions trigger would shorten that, and was not tried.

**Cost.** Two readings of the clock per scanned row, and a lookup in a small tree per ordered write. Not measured.
