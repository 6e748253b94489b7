# BACKUP-F6, F11 and F12: damage in the wrong place, and files that nothing read

- **Found by** a model tester of backups. A truncated segment failed a restore to an earlier time (F6). A killed node's temporary file kept erased bytes (F11). `backup verify` passed a damaged deployment that failed `restore` (F12).
- **Cause:** the binary search read later headers. Listings hid temporary files, and the verification omitted deployments.
- **Fix:** a damaged segment counts as later only if an intact one before it is complete beyond the time; otherwise it is named. `backup expire` deletes the temporary files that it finds both before and after its checks, which needs no clock. `backup verify` reads the deployments.
- **Cost and limits:** an expiry may delete the file of a write in progress, which is then repeated.
- **Test:** `ArchiveDamageTest`, `DirectoryObjectStoreTest.fileOfAKilledWriterIsListedForDeletion`.
