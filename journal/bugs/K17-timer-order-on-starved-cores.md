# K17: `TIMER_ORDER` violations on starved cores

**Found by** the [fault scenarios](../chaos-testing.md), in six runs at load averages of 50 to 130.

**Likely cause.** Every printed example lay within elections that no injected fault explains. An election starts a grace period, in which an input
runs before a timer that was due earlier. That is documented. `TimerCheckers.checkKeyOrder` excuses it only where the history counts the
cluster as unhealthy, which it did not for those elections. The histories were not kept, so this rests on the code and on that note.

**Wrong answers with the same report.** A timer that overtakes an acknowledged input would be a bug in any state of the cluster. The runs' records do not say that any
example was of that kind.

**Test.** `TimerTest.gracePeriodOutlastsASlowResendAndAChangeOfLeader` shows the mechanism: an input that is submitted after the due time cancels its timer.
