# RUNBOOK-F2: a lower retention does not free a full disk (open)

- **Found by** the independent audit of the runbook. A follower filled a volume of 400 MiB, with 290 MiB of log. With `log.retention` lowered to 32 MiB, each start failed with `No space left on device`, in 5 of 5 runs. A larger volume helped, and nothing was lost. Other sizes passed, as did `3f50a6f` in 7 runs; since the result depends on the size, a regression is neither shown nor excluded.
- **Cause:** a node writes before it deletes expired segments. `RocksDB.open` creates files, and `SegmentChain` fills a spare segment. `SpaceReclaimer` needs the released indexes from the open store, and must append the new bases to the log before it removes a segment.
- **Considered, and not tried:** deleting expired segments before the store opens, which could delete entries that no checkpoint covers. A reserve file that a start deletes is safe for the data, but its size must cover the store's recovery and the replication until the first checkpoint, and it changes backups and the free-space limits. There was no time to test that.
- **Changed, but no fix:** the runbook and the node's warning say that the retention must be lowered before the disk is full.
- **Test:** `LogSpaceTest.lowerRetentionFreesSpaceOnAFullDisk` is the expected failure, and `lowerRetentionFreesSpaceOnAnEnlargedDisk` its control. They cover the log's writes, not those of RocksDB.
