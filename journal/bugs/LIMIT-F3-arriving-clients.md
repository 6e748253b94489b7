# LIMIT-F3: all timers stopped while clients came and went

**Found by** a model tester, on real nodes with a round trip of 100 ms. A script that exited unclosed every 2 s let 0 to 14 of 250 timers fire in 25 s.
With 40 properly closed clients per second, none fired.

**Cause.** A new client started at the partition's watermark, and a lookup waited for every client that was known at the moment of each check. While one
had not answered, the watermark stood still, so the next started just as far behind.

**Fix.** A client starts at the time of its registration, so a timer waits only for those that were registered when it came due. A client that registers
within 0.5 s of an outage's end starts at the release time instead, since it may have been trying to during the outage. See [the design](../input-watermark.md#second-design).

**Cost.** A client's first input can lose against a timer that is due while the registration is on its way. Before, that depended on chance.

**Tests.** `ClientPopulationTest.clientsThatKeepCrashingDelayEachTimerOnce` and `timersAreTimelyAndCompleteWhileClientsComeAndGo`. On real nodes, the
first case now has timers at most 2,987 ms late, and the second 216 ms.
