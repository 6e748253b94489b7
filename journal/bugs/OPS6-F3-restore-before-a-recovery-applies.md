# OPS6-F3: a restore to before a recovered partition's first command hid the recovery's loss

Found by a model tester. After `recover` from an old copy, a restore to a time during the recovery printed a lost interval that began after 24 confirmed events which it lacked. No key was paused, and 24 of 24 resent holds got a second id.
A plain `restore` did the same if all nodes had stopped while a recovered parent repeated a split. `103c1311` prints the same interval.

**Cause.** The cut was the copy's last entry. Its complete time was that of the next entry or of the segment, which is after the recovery. The search for lost calls and the printed interval both start there.

**Fix.** A point whose rows do not reflect their stream's recovery is complete only up to its own time (`FirstBackup.limitCompleteTime`).
The tester also proposed suspending messages. That is not needed: the cut's rules excuse an unsent message only once its sender has applied the recovery.

**Cost.** The interval of such a restore starts at the copy's last command, even if the partition was idle afterwards.

**Not tested.** If `recover --source-node` has discarded a history whose calls are older than the kept copy's last command, such a restore may list only the later ones.

**Test.** `RecoveredCallTest.restoreToBeforeTheFirstCommandOfARecoveryReportsItsLoss`. On real nodes, both of the tester's cases now pause 24 of 24 keys, and repeat no hold.
