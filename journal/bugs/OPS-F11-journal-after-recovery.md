# OPS-F11: journals ended at a recovery

- **Found by** a model tester of the operator's tools. After a `recover` that lost nothing, a journal had 0 of 5 archived records.
- **Cause:** only a restore's plan led to an earlier timeline, and a recovery has none.
- **Fix:** the reader continues in the newest earlier timeline whose last entry the placement's recoveries include, or that has the term and summary of the stream's first checkpoint at its index. The second proof alone was tried first. It fails if a purge writes a checkpoint just after the recovery, beyond the previous timeline's end, as `BackupFormatTest` showed once its stored purge had become due.
- **Cost and limits:** two segment reads per partition and process. Without either proof, or for entries that neither timeline has, the journal is reported as truncated.
- **Test:** `ArchiveRetentionTest.journalReachesAcrossRecoveries`, which also restores afterwards.
