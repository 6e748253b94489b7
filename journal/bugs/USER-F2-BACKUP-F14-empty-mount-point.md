# USER-F2 and BACKUP-F14: writes into an empty mount point

- **Found by** a model tester of daily use, and by one of backups. A deployment during an absence of the volume made `restore` refuse the right jar. An absence during a first checkpoint left no backup behind a healthy `status`.
- **Cause:** only the writes of segments noticed an empty mount point. The others succeeded, and the next mount hid them.
- **Fix:** a directory store creates no cluster directory, except for a timeline or a plan, so every other write fails there. For a mount point that has such a directory, a manifest is written only after a listing of its chunks, and a first segment and a deployment check their timeline.
- **Cost and limits:** one listing per checkpoint. Checks before and after each write would have cost S3 two requests per object.
- **Test:** `ArchiveUploadTest.deploymentDuringAnAbsenceOfTheVolumeIsRecordedAfterIt`, `FirstBackupTest.checkpointWhoseChunksWereLostIsUploadedAgain`, `DirectoryObjectStoreTest`.
