# DELTA-F1: a restore deletes an intact manifest mirror (open)

- **Found by** the independent tester of recent changes. A stopped node had 7 damaged bytes in its manifest. It repaired itself, but a trusted copy of its directory set the whole store aside and exited.
- **Cause:** `StoreDirectory.deleteCorruptionMarker` deletes the [mirror](bug-CORE-F1-corrupt-partition.md) of every copied or trusted directory. A backup that is copied over a directory can leave the mirror of the discarded history behind.
- **Considered, and not tried:** using that mirror only if the store cannot open without it. The discarded history's table files can be left behind too, so the store could then open with rows that its log never had. A sound fix needs an identity that the log and the mirror share.
- **Test:** `StoreRepairTest.restoredCopyWithADamagedManifestKeepsItsRows` is the expected failure.
- **Limits:** it matters only if no other replica or copy is intact. `3f50a6f` has no mirror at all.
