# RECOVER-F8: timers stop if a survivor with a fast clock runs alone (open)

- **Found by** the independent recovery tester. The survivor's clock was 3 hours ahead, and the empty nodes started 10 s after it. 0 of 40 later timers fired within 12 s.
- **Cause:** alone, the survivor has only its own clock ([CORE-F4](bug-CORE-F4-survivor-clock.md)), and a partition's time never decreases.
- **Why it is open:** the survivor has the same disk, clock reading and messages as one with a right clock after an outage of 3 hours, which must fire the timers that are due. Once it has committed that time, handlers have seen it.
- **Rejected, without an implementation:** continuing from the log's last time until other clocks answer makes every timer late by the outage, after each recovery with a right clock. Lowering the time afterwards lets a handler see it decrease.
- **Test:** `StaleCopyTest.timersFireAfterASurvivorWithAFastClockHasRunAlone` is an expected failure. The procedure in docs/cluster.md now names the precaution.
