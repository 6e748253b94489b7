# N4, N5: a restore repeated a hold and a message

- **N4:** copies of data directories were restored, calls were enabled, and a producer resent a lost event. It got a new invocation id, and so its hold a second id.
- **N5:** a restored sender's timer fired again, and an intact receiver applied its message twice.
- **Cause:** a copy knows nothing of what happened after it, and copies of different nodes are of different instants.
- **Fix:** a restore from the [archive](../archive.md) takes a consistent cut of all partitions, which closes N5. A service with archived intents gets no call that the latest cut lacks, which closes N4 for it.
- **N4 with default settings:** each call first stores a small [record](../call-records.md), and a restore or a recovery pauses the keys of the recorded calls that it has lost. In a run on real nodes, it listed and paused 20 of 20.
- **Cost:** a call waits for one request to the store, and causes 0.08 to 0.72 of one.
- **N5 after `recover`:** a receiver recognizes a repeated message by its [origin](../messages-after-recovery.md). One whose content differs in the second run is still applied (`MessageRepairTest`).
- **What cannot be fixed:** while the store is down or slower than the timeout, a call is either sent without a record or not sent. The default keeps calling, as promised, and archived intents choose the other side. Ids from input positions would not help, since another input can place the hold first. So calls also stay suspended until an operator accepts the interval.
- **Tests:** `LostCallTest`; `ArchiveCheckTest.recoveryPausesTheKeysOfLostCalls`; `ArchiveRestoreTest.resentEventPlacesOneHoldWithArchivedIntents`, `resentEventPlacesOneHoldWithoutArchivedIntents`, `timerThatFiresAgainReachesItsReceiverOnce` and `otherCallsWaitForTheOperator`; the simulator's `OneIdPerHold` and `LostCallPausesItsKey`; `bin/chaos restore`.
