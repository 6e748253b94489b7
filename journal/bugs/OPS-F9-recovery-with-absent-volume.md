# OPS-F9: `recover` took an empty mount point for an empty archive

- **Found by** a model tester of the operator's tools. Two fresh machines lacked the archive's volume. `recover` continued from a stale survivor without a word, and lost 10 archived events with holds.
- **Cause:** only the coordinator reads the archive, and an emptied node does not know that it had a backup.
- **Fix:** any archive without a timeline is unreadable for a recovery. Asking the survivors was rejected: it needs a new message, and their copies may predate the archive too.
- **Cost and limits:** a cluster whose new archive has had no upload needs `--ignore-archive`.
- **Test:** `ArchiveUploadTest.emptiedNodeThatCoordinatesARecoveryDoesNotTrustAnEmptyStore`.
