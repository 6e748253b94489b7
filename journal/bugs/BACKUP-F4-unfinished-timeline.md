# BACKUP-F4: an unfinished timeline counted as a complete backup

- **Found by** a model tester of backups. All nodes were lost just after `recover`. The restore took the empty checkpoints of the new timeline for the latest point, and repeated 60 of 60 holds with archived intents.
- **Cause:** a stream starts from a local checkpoint of any age, and counted as a backup from its first segment. A changed `archive.uri` had the same window.
- **Fix:** each manifest has the commit index of its stream's start. `FirstBackup` refuses a timeline until all partitions, and the children that they had then, have reached it; so does `backup expire`. `--timeline` overrides that with all calls suspended. Calls resume only if the cut has that index and the partition's recovery entry. See [the options](../archive-completeness.md).
- **Cost and limits:** one segment read per partition and plan. A format 4 manifest has no such index, so there only a missing recovery entry suspends the calls. While nodes have different `archive.uri`, neither archive is complete.
- **Test:** `FirstBackupTest`. The simulator's restores also lose all nodes just after a recovery, but with the bug put back, 88 seeds found no repeated hold, so there is no mutation for it.
