# RECOVER-F2: `rsync -a --inplace` restored a backup undetected

- **Found by** the independent recovery audit. Backups of three running nodes, restored after a crash, served without a command. 40 processed events were missing, and their resends repeated 40 calls.
- **Cause:** rsync keeps every inode, and sets the link's modification time back. That time was the only evidence ([K5](K5-undetected-rollback.md)).
- **Fix:** a log that was not closed is a copy if both manifests and the link have change times more than a second after the manifests' last write, while the identity file has none. rsync skips that file, which never differs. `chown -R`, `chmod -R` and a relabel include it.
- **Rejected:** the link's change time alone would make every node a copy after a crash and a recursive `chown`. Replacing the link after each batch makes running backups fail on a vanished file.
- **Tests:** `WriteAheadLogFileTest.detectsARestoreInPlaceThatAlsoResetsTheLinkTime` and `doesNotReportAttributesThatChangeAfterACrash`.
- **Cost and limits:** a few `stat` calls per start. After the restore and a recursive `chown`, all inodes and times equal those of a crash at the backup's instant and that `chown`, so no node can tell. A `chown` between the backup and the crash also hides the restore. Both remain under K5.
