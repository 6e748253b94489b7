# OVERLOAD-F8: handlers that blocked and then computed starved Raft (open)

Found by the independent overload audit. 1,500 runs that slept 50 ms and computed 300 ms caused 59 elections, and
14 at-most-once calls ended unsent.

**Cause.** A run that had blocked once counted only against the 1,024 threads, so hundreds computed at once.

**Fix that was undone.** Above 16 slow runs per worker thread, `TimeSlicer` let four per worker compute, in turns of 3 ms. The
others wait at their polls, which extends their timeouts. They may hold locks, so turns are short and go round.
The case then had 0 elections, and timers at most 383 ms late.

**Failed attempt.** Ending a slice after 20 ms of elapsed time left 45 threads runnable on one core, and 29
elections: a run needs a core to reach its poll. It now keeps its slice until then.

Rejected by reasoning: admission at the start comes too late for runs that are already asleep. A lower kernel
priority cannot be raised again, and delays safepoints on a busy machine.

**Test.** `ComputingBurstTest`, an expected failure.

**Why it was undone (SLICE-F1).** The first burst of slow runs made the application's polls read memory until the node restarted. Our
own loop took 24 s instead of 18 s. The independent audit of the fix found a numeric handler 15 times slower, after 100 handlers
that had only slept, so that a correct run of 4 s timed out on an idle node. That takes far less than the bug does. It also took the wait for a slice for a block, and so started over 700 threads (SLICE-F2). Fair turns
also meant that none of the 1,500 runs ended within 60 s, and code in the JDK was not limited.

**Not tried.** Starting the slices only while many runs are runnable, and compiling the polls away again afterwards.

**Second attempt, undone.** While a pool had as many runs as the node has cores, each further run excluded one core from its thread's affinity. That is reversible, covers code in the JDK, and needs no poll.
Three nodes shared three cores of a loaded machine, with 1,500 runs that slept 50 ms and computed 60 ms:

| partitions | further terms without it | with it |
| --- | --- | --- |
| 3 | 10 | 8 |
| 1 | 2 | 4 and 0 |

No gain shows in so few runs. The restriction applied to 193 of 202 runnable threads; the others had started before the limit, or inline, and kept the reserved core. One safepoint took 209 ms, nearly all of it to wake the threads.
The patch is in `experiments/core-restriction`. It needs a trial with separate cores per node.
