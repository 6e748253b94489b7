# OPS4-F1: emit sequences fell in the upgrade of a once-restored cluster

- **Found by** a model tester of the operator's tools. An upgraded leader served sequence 465092581785625, and its successor of the previous release 26. An exact HTTP cursor then got 409.
- **Cause:** the first emits of an output took the range of the last restore or recovery at either format. A leader of format 4 appends under a history id without an offset, and later leaders continue from that id. A recovery during the upgrade did the same.
- **Fix:** a leader starts a range only at format 5. A restored cluster used to start at format 4 like a founded one, and needs its range in the first term, so `restore` now writes the newest format.
- **Cost:** a recovery at format 4 reuses sequences, as the previous release does. Cursors still notice it by their history id. A node of the previous release cannot join a cluster that this one has restored, which was already so a few seconds after its start.
- **Test:** `RestoredOutputTest.upgradedLeaderStartsNoRangeWhileTheClusterHasFormat4`. `recoveryAtFormat4ContinuesAboveTheLostSequences` is expected to fail.
