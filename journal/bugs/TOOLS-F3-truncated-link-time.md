# TOOLS-F3: a `tar` backup of a running node, restored in place, looks intact

- **Found by** the independent audit of the operator's tools. Running nodes were archived with GNU `tar`, killed, and restored by `rsync -a --inplace --delete`. All partitions served with calls enabled, without 20 of 20 later events.
- **Cause:** the check for restored times required the checksum in the microseconds of the link's time. GNU tar's default format has whole seconds.
- **Fix:** the check also accepts an encoded time that is truncated to seconds or milliseconds, if it names a generation after the link's own. Its other conditions remain: both manifests and the link changed over a second after the last write, and `identity` did not.
- **Rejected:** taking any link time without a checksum as evidence would also apply to directories of `3f50a6f`, which encodes none. A truncated time alone is no evidence either: `touch` and a file system with whole seconds produce it.
- **Left to [K5](K5-undetected-rollback.md):** a restore that also changes `identity`.
- **Tests:** `WriteAheadLogFileTest.detectsARestoreInPlaceOfABackupWithTruncatedTimes`, and more cases of `doesNotReportAttributesThatChangeAfterACrash`.
- **Cost:** a false positive, IDENTITY-F2, which an independent audit constructed. After a crash, `touch -h` with a time before 2004 on the link, and `chmod` on the manifests alone, make an intact directory a copy. A truncated time now counts only within 2^26 of the manifest's generation, which leaves only dates of the early 1970s (`doesNotReportAnOldLinkTimeTogetherWithChangedManifestModes`). The archive cannot decide this instead, since a real copy may match it and still lack the last second.
