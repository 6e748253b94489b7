# RECOVER-F8: a survivor with a fast clock runs alone

- **Found by** the independent recovery audit. The survivor's clock was 3 hours ahead, and the empty nodes started 10 s after it. 0 of 40 later timers fired within 12 s. Earlier timers fired early.
- **Cause:** alone, the survivor has only its own clock ([CORE-F4](CORE-F4-survivor-clock.md)), and a partition's time never decreases.
- **Fix:** until a second clock answers or calls are enabled, the timer clock continues from the last entry, which is a true lower bound. So no stored timer fires early, also across a restart. The partition's time does the same until an input arrives or a handler runs. The confirmation starts a grace period.
- **What remains:** a handler that runs alone needs `now()`. The survivor has the same disk, clock reading and messages as one with a right clock after an outage of 3 hours. There, the log's time would make `now()` 3 hours old, and a timer at `now()` plus an hour would fire at the confirmation. So it takes its own clock, and `now()` must not decrease afterwards. Refusing input instead would break the promise that a survivor serves. Likewise, a timer that is set by a slow sole clock is early, which the assumptions exclude.
- **Rejected, by reading:** arming later timers below the partition's time. The timer index treats everything up to that time as passed.
- **Tests:** in `StaleCopyTest`, `survivorWithAFastClockFiresNoTimerEarly`, `timersFireAfterASurvivorWithAFastClockHasRunAlone` and `survivorWithARightClockFiresItsOverdueTimer`. `timersFireAfterASurvivorWithAFastClockHasProcessedInputAlone` is the expected failure for the rest.
- **Cost and limits:** with a right clock, a sole survivor's timers are late by the outage until the confirmation; their calls and messages would wait for `enable-calls` anyway. They then fire as due timers, without the pacing of overdue ones. With `timers.grace-period = 0`, the timer clock is not stored, so a restart after an input continues from the survivor's clock.

**Since [the online recovery](../recovery.md):** A sole survivor takes no input until a second clock agrees (`SurvivorClockTest`).
