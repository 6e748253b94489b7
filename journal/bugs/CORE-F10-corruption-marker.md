# CORE-F10: a backup over a corrupt directory was discarded

- **Found by** the independent core audit. The node renamed the restored store to `state.corrupt-*` and exited.
- **Cause:** `state/CORRUPT` survived the copy, and described files that no longer existed.
- **Fix:** the marker is deleted when the log is found to be a copy, and by `trust-data-directory`.
- **Test:** `RestoredBackupTest.backupThatIsCopiedOverACorruptStoreIsKept`.
- **Cost and limits:** a copy of a corrupt store runs until a read finds the corruption again.
