# IDENTITY-F1: an interrupted start hid a later restore

- **Found by** the independent audit of [TOOLS-F2](TOOLS-F2-first-release-backup.md)'s fix, which caused it. A start died between rewriting `identity` and renaming the link. A backup that was then restored in place served 1 of 2 processed events.
- **Cause:** the link kept the backup's name, and the new change time of `identity` made the restored times look like a `chown -R`.
- **Fix:** the link is renamed first. No entry is written before both steps have ended.
- **Test:** `WriteAheadLogFileTest.detectsARestoreInPlaceAfterAStartThatFailedBeforeRenamingTheLink` fails without the fix. The audit proposed it, and tried it at five kill points. Its script and control pass.
- **Cost:** none.
