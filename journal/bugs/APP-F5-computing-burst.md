# APP-F5: a burst of computing handlers times out

Found by the independent application audit. 15 events per core, of 3 s of CPU time each, all paused with the timeout of 30 s.

**Cause.** A run gives up its slot after 50 ms of CPU time, so all ran at once, and the timeout measured elapsed time.

**Fix.** `RunClock` samples each slow run ten times per second. Its CPU time and the time that it is blocked count; waiting
for a core, or for the collection of APP-F4, extends the timeout. A runnable thread counts as blocked in the JDK's native
I/O, and after 5 s without CPU time.

**Rejected by reasoning.** Keeping the slot lets a few endless loops block their key type for the whole timeout.
Suspending the surplus runs would hold their locks.

**Tests.** `RunClockTest` and `QuarantineTest.waitForCoreDoesNotCountTowardsTheTimeout`.

**Cost.** No scheduler can tell an endless loop from 29 s of work, so n loops on c cores pause after 30 n / c seconds. A
handler that waits for its own pool's computation still counts as blocked.
