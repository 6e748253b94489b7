# BACKUP-F3, KEYS-F2, KEYS-F3, KEYS-F5, USER-F3: a restore repeated its erasures while it served

Found by model testers of backups, of keys, and of a user's first days.

| id | how it showed |
| --- | --- |
| BACKUP-F3 = KEYS-F2 | After a restore to before 1,000 erasures, up to 859 of 1,000 new, acknowledged events were deleted |
| KEYS-F3 | With 3,300 erasures, each leader wrote one entry of 25 MB and stopped, at every start |
| KEYS-F5 | An erased key's reply, dead letter and emit were read, and its call was sent |
| USER-F3 | A drill's archive held the erased values, and `backup verify` passed |

**Cause.** The restore only stored a request per key. The leader paused all those keys in its first entry, began to serve and upload, and erased one key at a time, with whatever had arrived by then.

**Fix.** `RestoredErasures` removes the keys while `restore` rebuilds the rows. A partition whose cut is within a split does so in pages of its log, before it serves, and its ledger gets an item for `backup verify`.
A new leader writes nothing for stored requests. See [the design](../repeated-erasures.md).

**Cost.** The work moves into `restore`; the design has the times.

**Tests.** `RepeatedErasureTest.newInputsOfManyErasedKeysSurviveAndNoEntryExceedsItsLimit`, `newTimelineNeverHasShowsOrSendsTheKeysData` and `childThatIsNotActiveAtTheCutErasesTheKeyBeforeItServes`; `ErasureHistoryTest`.
