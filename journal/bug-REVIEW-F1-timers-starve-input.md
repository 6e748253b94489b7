# REVIEW-F1: late timers starve live input

**Open. Found by** the independent tester of the timer fixes. With 60,000 timers of 0.2 ms due at once in one partition, input waited up to
15.8 s, against 0.5 s at `3f50a6f`. The latest timer improved only from 22.3 to 19.9 s. The fix of K1 caused it.

**Cause.** `Leader.countTimerSteps` grows the timers' turn to 4,096 steps, while admission keeps 64 steps per cycle, however cheap they are.

**Why K1's fix stays.** Without it, overload makes timers tens of seconds late, which is a missed check-in. This bug delays input and loses nothing.

**To try.** A minimum share of time for admission. Ending the doubling after 5 s looks unstable, because overload would then keep
the timers late for good; it was not run.

**Test.** `TimerOrderTest.lateTimersDoNotStarveInput`, an expected failure.
