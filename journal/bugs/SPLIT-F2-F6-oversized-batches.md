# SPLIT-F2, F6: one batch of a split's copy stopped nodes

**Found by** the model tester of splits, moves and drains.

**Symptom.** A moving key cleared or rebuilt its map while the copy waited for a follower. In F2 the child's leader exited with
`a log entry has 38215856 bytes`, and so did its successor. If that batch was the last, the parent had committed it with its cutover, and two of three nodes
exited after every restart. In F6 the parent's leader exited with `message has 28990012 bytes`.

**Cause.** Two loops wrote an amount that depended on stored data into one entry or message.

- The child deleted a key's bundle and wrote it again around every change, so a change of 30 bytes could log 2 KiB. It wrote a whole batch into one entry.
- The parent kept a list of deleted prefixes, with duplicates, and put all of it into the next batch.

**Fix.** The child imports a batch in pages of one entry, and bypasses each bundle once per page (`ImportWriter`). The parent keeps the prefixes in a set, and sends them in pages
before any changed row. No format changes, so an upgraded node imports a last batch that `103c1311` has stored. [The design](../paged-import.md) has the alternatives.

Two neighbours had no bound in bytes either. `RowPager` now ends a page at 1 MiB, where the cleanup could hold 512 rows of any size. The keys of changed rows take at most 48 MiB per copy, where
only their number was limited.

**Cost.** A full batch takes two entries instead of one, which are proposed in the same round.

**Tests.** `SplitBatchSizeTest`, `RangeImportTest` and `RangeReaderTest`.
