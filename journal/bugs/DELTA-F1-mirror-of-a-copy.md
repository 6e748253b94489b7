# DELTA-F1: a restore deleted an intact manifest mirror

- **Found by** the independent audit of recent changes. A stopped node had 7 damaged bytes in its manifest. It repaired itself, but a trusted copy of its directory set the whole store aside and exited.
- **Cause:** `StoreDirectory.deleteCorruptionMarker` deleted the [mirror](CORE-F1-corrupt-partition.md) of every copied or trusted directory, because it can be from another time than the other files.
- **Fix:** each of the two ways to get such a mirror has its own check.
  - A backup without a mirror, copied over a directory, leaves that of the discarded history. A node now writes `server/manifest-mirror` into its log once its store has a mirror. A copy whose log lacks that loses its mirror, as before.
  - A file-by-file copy of a running node can have a mirror that names table files which were not copied. `ManifestRecords` verifies the manifest by RocksDB's own checksums. If it is intact, the mirror is created again from it. Otherwise the mirror stays, and the start repairs the manifest.
- **Rejected, by reading:** using the mirror whenever the store cannot open without it. The discarded history's table files can be left behind too, so the store could open with rows that its log never had. RocksDB also opens a truncated manifest, and then deletes the later table files.
- **Tests:** `StoreRepairTest.restoredCopyWithADamagedManifestKeepsItsRows` and the four tests after it, `DiskRecoveryTest.trustedCopiesRepairTheirManifests`, and `DockslipServerTest.trustDeletesAMirrorThatItsLogHasNotRecorded`.
- **Cost:** one log record per directory. A copy's manifest is read and mirrored once or twice more.
- **Limits:** a copy's manifest that was truncated exactly after a record equals an earlier intact one, and is not repaired. `3f50a6f` has no mirror at all.
- **Verdict:** an independent audit confirmed the fix, also with stale and foreign mirrors, and constructed one regression, REDRIVE-F3. If a copy's manifest ends in a partial record, and its mirror is newer, the repair adds records whose table files were not copied, and the store is lost. None of 24 real copies under load had a newer mirror, so the fix stays. Both remainders need a check of the mirror's records against the files, which was not attempted. `StoreRepairTest` has an expected failure for each.

## The remainders, and REDRIVE-F3

The manifest cannot tell whether a longer mirror is right; the files can. The special case for copies is gone. Whenever the mirror is longer, a
start reads every row through `StoreView`, a directory of links with the repaired manifest, and installs that manifest only if all are readable.
Otherwise it shortens the view record by record, copies each partition from the longest prefix at which it is intact, and keeps the old store.

- **Rejected:** one prefix for the whole store. One missing file would roll every partition back, and RocksDB would delete their newer files on
  opening. RocksDB's best-efforts recovery also deletes them, and knows nothing of the segments.
- **A wrong test:** REDRIVE-F3's test still failed. Its "copy" lacked the old checkpoint's segment, which the later checkpoint had deleted, so it
  held no complete checkpoint at all. It now keeps that file, as a copy would.
- **Cost:** one read of all rows when the mirror is longer, and space for a second store if files are missing.
