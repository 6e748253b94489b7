# REVIEW-F1: late timers starved live input

**Found by** the independent audit of the timer fixes.

**Symptom.** With 60,000 timers of 0.2 ms due at once in one partition, input waited up to 15.8 s, against 0.5 s at `3f50a6f`.
The fix of K1 caused it.

**Cause.** The timers' turn grew to 4,096 steps or 250 ms, while admission kept 64 steps per cycle, however cheap they were. Counting
steps was wrong in the other direction too: 64 inputs of 4 ms also took 250 ms, and left the timers only half of the time.

**Fix.** From 1 s of lateness, `WorkShares` measures turns in time. Every other share, including call timeouts and housekeeping, gets a fifth of
the timers' previous turn, and at least one round. In the audit's script, the highest input latency fell from 10.4 to 0.8 s,
and the latest timer from 15.1 to 13.2 s, in one run each on a loaded machine.

**Rejected without a run.** A fixed 50 ms for input: the timers' turn ends at each page of keys that are not in memory, so they
would fire one page per 50 ms. Ending the priority after 5 s: overload would then keep the timers late for good.

**Test.** `TimerOrderTest.lateTimersDoNotStarveInput`, `lateTimersGetMostOfTheTimeBesideSlowerInputs` and `WorkSharesTest`. With its
original 500 inputs, the first one passed without the fix, so it now has 2,000.

**Cost.** Input that needs over a sixth of the partition's time still queues during a storm. A storm beside it lasts a fifth longer.
