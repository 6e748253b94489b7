# RUNBOOK-F2: a lower retention does not free a full disk

- **Found by** the independent audit of the runbook. A follower filled a volume of 400 MiB, with 290 MiB of log. With `log.retention` lowered to 32 MiB, each start failed with `No space left on device`, in 5 of 5 runs. A larger volume helped, and nothing was lost. Other sizes passed, as did `3f50a6f` in 7 runs; since the result depends on the size, a regression is neither shown nor excluded.
- **Cause:** a node writes before it deletes expired segments. `RocksDB.open` creates files, and `SegmentChain` fills a spare segment. `SpaceReclaimer` needs the released indexes from the open store, and must append the new bases to the log before it removes a segment.
- **Fix:** from 64 MiB of log on, the node sets aside a quarter of the log's size in `log/reserve`, up to 128 MiB, and only above twice `limits.min-free-disk` ([NODE2-F2](NODE2-F2-reserve-takes-headroom.md)). A start deletes that file only if the log exceeds the retention by six segments.
- **Rejected by reasoning:** deleting it at every start, since a supervisor's restarts would use it up before anybody lowers the retention. Deleting expired segments before the store opens, which could delete entries that no checkpoint covers.
- **On real nodes:** a follower filled a volume of 400 MiB. A restart with the same settings exited and kept the reserve of 65 MiB. With a retention of 32 MiB, it became ready with 304 MiB free. Volumes of 380, 388, 396 and 404 MiB passed too. The earlier code failed at 388 MiB, and passed at 372, 380 and 400 MiB.
- **Cost:** up to 128 MiB of disk, written once, and in copies of the data directory.
- **Limit:** the first checkpoints and the replication until then must fit into the reserve. Larger states were not tried.
- **Test:** `LogSpaceTest.lowerRetentionFreesSpaceOnAFullDisk`. Its disk is larger by the reserve, its bound on the used bytes is the same, and it now includes the supervisor's restart.
