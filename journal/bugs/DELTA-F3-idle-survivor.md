# DELTA-F3: a sole survivor's timers are late by the partition's idle time

- **Found by** the independent audit of recent changes. A partition was idle for 80 s, and then lost its majority for 7 s. With right clocks, a timer was 67 s late. `3f50a6f` fires it on time.
- **Cause:** the fix of [RECOVER-F8](RECOVER-F8-survivor-alone.md) continues the timer clock from the last entry, and an idle partition writes none. We had described that cost as only the outage.
- **Considered, and not tried:** periodic entries on idle partitions would bound the delay, but every idle partition would then write forever.
- **Why the fix stays:** without it, a fast survivor fires timers early, which cannot be undone. The delay ends when a second replica runs or calls are enabled, and a timer's calls and messages wait for `enable-calls` anyway.
- **Test:** `StaleCopyTest.idleTimeBeforeAnOutageDoesNotDelayTheTimersOfASurvivor` is the expected failure.

**Since [the online recovery](../recovery.md):** The command confirms the clock, so the timer clock no longer continues from the last entry (`SurvivorClockTest`).
