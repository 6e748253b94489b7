# TOOLS-F2: a restored backup of the first release looks intact

- **Found by** the independent audit of the operator's tools. The backup from before the upgrade from format 1 was restored by `rsync -a --inplace --delete`. All partitions served with calls enabled, without 20 of 20 later events, and resends repeated 18 calls.
- **Cause:** the first release's fingerprint covers inodes and the change time of `identity`, which nothing changed later. rsync skipped that file and deleted the link, so the directory looked as if it had never been upgraded.
- **Fix:** each opening rewrites `identity`, after both manifests are durable, and only if their fingerprint is not the one of the change time. So no crash can make an intact directory a copy, and a file system without creation times is left alone.
- **Rejected:** rewriting it only during the upgrade would miss directories that `3f50a6f` has upgraded, and a crash before that step.
- **Left to [K5](K5-undetected-rollback.md):** a directory that this version has never opened, and a file system without creation times.
- **Tests:** `WriteAheadLogFileTest.detectsARestoreInPlaceOfABackupOfTheFirstRelease` and `upgradeFromTheFirstReleaseStaysIntactAfterACrashAtAnyStep`.
- **Cost:** one block write and sync per start. Recovery ends six disk operations later, so `LogConditionTest` draws its crashes from the last 11 instead of 5, and runs 4,400 instead of 2,000 times, so that as many hit the manifest writes. An independent audit found that it catches the same mutants.
