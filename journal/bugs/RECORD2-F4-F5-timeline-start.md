# RECORD2-F4, F5 and BACKUP-F10: one wrong clock deleted or chose a timeline

- **Found by** a model tester of recorded histories, and by one of backups. After a restore beside a slow clock, `backup expire` deleted the timeline that ran at the kept time. Beside a fast one, `restore --time` chose the abandoned timeline.
- **Cause:** the first uploader stamped the timeline with its own clock, for good.
- **Fix:** the start is the upper bound of the majority's time, and moves back once the bounds narrow (`TimelineStart`). `TimelineHistory` compares it with the times in the logs: if they conflict, a restore asks for `--timeline`, and an expiry keeps both. `--keep-days` counts from the last upload if that is earlier than the machine's time, and a manifest's age uses the majority's time. See [the options](../archive-completeness.md).
- **Cost and limits:** a restore with `--time` reads the ends of earlier timelines. The archive of a stopped cluster no longer shrinks with `--keep-days`.
- **Test:** `ArchiveClockTest`, `RegionLossTest`.
