# SIM-F3: a restore paused keys for calls that its cut had

Found by the simulator, with seed 47006211. The cut had a parent's cutover, and a child that was not yet active. The child had recorded the open calls again after its activation, and the restore listed them as lost. Nothing was lost or repeated.

**Cause.** Such a record counts as kept if the call started before the owner's time in the cut. An inactive child's time is that of its last import, which precedes the calls in its parent's last batch.

**Fix.** An inactive child has the time of the cutover's entry, which a binary search finds in the parent's log. The parent's time in the cut would hide lost calls, since the child can have been active by then.

**What stays.** If the parent's checkpoint already has the cutover, those keys are still paused. No test shows that.

**Cost.** One segment read per step of that search.

**Test.** `SplitRestoreTest.callsThatAnInactiveChildInheritsPauseNoKey`. The seed passes with the fix. The case was not repeated on real nodes.
