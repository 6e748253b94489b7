# TOOLS-F4: the manual does not say how to take a backup

- **Found by** the independent audit of the operator's tools, once. Three running nodes were copied file by file over about 4 s, with frequent checkpoints. After `trust-data-directory`, 0 of 6 partitions served for 75 s. There was no wrong answer.
- **Cause:** a checkpoint creates and deletes segment and SST files, so the copies lacked some. The manual mentioned backups of running nodes without that limit.
- **Fix:** [Restoring copies](../../docs/cluster.md) says to back up a stopped node, or to copy from a snapshot. The code is unchanged, so there is no test: `trust-data-directory` still accepts such a copy, and `status` keeps advising that command.
