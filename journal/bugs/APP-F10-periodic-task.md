# APP-F10: an exhausted heap ends periodic tasks

Found by the independent application audit. One input that filled the heap on a virtual thread ended a periodic task that allocates nothing.

**Cause.** On an exhausted heap, every poll of an unguarded thread threw.

**Fix.** `ExhaustionStop` spares such threads while a guarded callback accounts for the growth. Otherwise it stops one
only if it has allocated much recently, and keeps allocating. The JVM counts no bytes for a virtual thread, so that must keep polling
while the JVM's total grows.

**Test.** `StopTest.exhaustionSparesTaskThatAllocatesNothing`.

**Cost.** The thread at fault may take 256 KiB or one further iteration from the reserve.
