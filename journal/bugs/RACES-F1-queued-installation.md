# RACES-F1: an installation waited behind other transfers, and acknowledged inputs were lost

**Found by** the independent audit of races.

**Symptom.** On a disk of ordinary speed, a snapshot of 20 MB was installed 10 s after its last chunk, and 6.5 s
after its replica had become the leader. 215 of 1,078 `PROCESSED` increments were lost.

The cause of the loss, the fix and the test are those of [STORAGE-F1](STORAGE-F1-snapshot-on-leader.md).
The wait came from two larger transfers that occupied the background pool. It now costs only time.
