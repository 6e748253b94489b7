# HISTORY-F1: acknowledged increments vanished after a slow snapshot installation

**Found by** the independent audit that checked recorded client histories against the promises.

**Symptom.** With 700 ms added to each fsync of one node's state directory, about 195 of 900 `PROCESSED`
increments were missing after that node's restart, and nothing was logged.

The cause, the fix and the test are those of [STORAGE-F1](STORAGE-F1-snapshot-on-leader.md).
