# OVERLOAD-F8: handlers that blocked and then computed starved Raft

Found by the independent overload tester. 1,500 runs that slept 50 ms and computed 300 ms caused 59 elections, and
14 at-most-once calls ended unsent.

**Cause.** A run that had blocked once counted only against the 1,024 threads, so hundreds computed at once.

**Fix.** Above 16 slow runs per worker thread, `TimeSlicer` lets four per worker compute, in turns of 3 ms. The
others wait at their polls, which extends their timeouts. They may hold locks, so turns are short and go round.
The case now has 0 elections, and timers at most 383 ms late.

**Failed attempt.** Ending a slice after 20 ms of elapsed time left 45 threads runnable on one core, and 29
elections: a run needs a core to reach its poll. It now keeps its slice until then.

Rejected by reasoning: admission at the start comes too late for runs that are already asleep. A lower kernel
priority cannot be raised again, and delays safepoints on a busy machine.

**Test.** `ComputingBurstTest`.

**Cost.** The first such burst makes the application's polls read memory until the node restarts, as a stop does.
150 runs of a tight loop took 24 s instead of 18 s, in one measurement each on a loaded machine. Fair turns also
mean that the runs of a burst all end late.

**Open.** Code that reaches no poll, in the JDK or in a native library, is not limited. `runsWithoutPollsAreLimitedToo`
is its expected failure.
