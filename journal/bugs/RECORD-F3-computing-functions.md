# RECORD-F3: computing service functions starved Raft

Found by the independent audit of the record. 1,000 functions that computed for 100 ms caused 179 elections,
and 264 of 300 at-most-once calls ended unsent.

**Cause.** After the fix of CALLS-F10, up to 1,024 runnable platform threads competed with the node's own.

**Fix.** A function needs a permit of its service's `CpuLimiter` to start, and to continue after it has blocked.
There is one per core. When all are 0.1 s old, there is one more, then at 0.4 s, and so on, so that long
computations do not block short ones. A thread that waits for a lock keeps its permit without counting, because
the node's threads may queue behind it. The case now has 0 elections, and timers at most 165 ms late.

**Test.** `ThreadedServiceTransportTest.computingFunctionsWaitForCoresAndDelayNoOtherService` and
`functionsThatWaitForAMonitorDelayNoOthers`.

**Cost and limits.** While a service uses all cores, its interrupted functions close their sockets only once
they get a permit. Each service has permits of its own, so many computing services still add up.
