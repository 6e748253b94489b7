# CLOCK-F1: a further fix of K10 made timers fire early, and was undone

**Found.** By the independent review of that fix, on real processes. All three clocks were 60 s slow, one node stopped, and two clocks
were repaired. 20 of 20 timers of 50 s then fired early, the first after 4 s.

**Cause.** To outvote a clock that jumps while a replica is down ([K10](K10-wrong-clock-and-replica-down.md)), a pong carried the peer's
monotonic time, and the leader kept the interval that a wall clock had before its jump. But a repair is a jump too, and nothing tells the two apart.

**Fix.** That change is removed. An early timer sends a wrong text, while K10 only delays one.

**Test.** None for the early timers. K10's expected failure in `TimerTest` is back, and fails the build if such a change returns.
