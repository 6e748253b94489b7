# N4, N5: a restore repeated a hold and a message

- **N4:** copies of data directories were restored, calls were enabled, and a producer resent a lost event. It got a new invocation id, and so its hold a second id.
- **N5:** a restored sender's timer fired again, and an intact receiver applied its message twice.
- **Cause:** a copy knows nothing of what happened after it, and copies of different nodes are of different instants.
- **Fix:** a restore from the [archive](../archive.md) takes a consistent cut of all partitions, which closes N5. A service with archived intents gets no call that the latest cut lacks, which closes N4 for it.
- **What cannot be fixed:** a call that does not wait for the archive can be sent in the lost interval, of which no record remains. Ids from input positions would not help, since another input can place the hold first. Such calls stay suspended until an operator accepts the interval.
- **Tests:** `ArchiveRestoreTest.resentEventPlacesOneHoldWithArchivedIntents`, `timerThatFiresAgainReachesItsReceiverOnce` and `otherCallsWaitForTheOperator`; the simulator's `OneIdPerHold`; `bin/chaos restore`.
