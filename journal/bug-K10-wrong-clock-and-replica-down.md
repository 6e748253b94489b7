# K10: one wrong clock delayed timers while a replica was down (partly fixed)

**Found by** the developers, and on real processes by the independent tester of histories.

**Symptom.** With one clock 5 min ahead and another node down for over 10 s, new timers kept a due time 300 s late.

**Cause.** The sample of the node that was down expired, and two clocks that disagree cannot outvote each other.

**Fix.** A sample stays evidence, for both bounds, until any clock jumps. All intervals are widened by the drift since the oldest
sample, which gives the bounds of that time, so a clock that has drifted toward a stale wrong one is not believed. Call deadlines use the same bounds.

A jump still ended that evidence, because the leader could not tell a peer's jump from a suspension of its own machine. From format 3
on, a pong also carries the peer's monotonic time. If that has kept its offset, only the wall clock has moved, and `ClockEstimator` uses
the interval that this clock had when the replica went down. Using its new interval would let a stale wrong sample confirm it.

**Test.** `ClockEstimatorTest`, `TimerTest.wrongClockDelaysNoTimerWhileAReplicaIsDown` and
`clockThatJumpsWhileAReplicaIsDownDelaysNoTimerAfterTheRepair`. They replace an assertion that required the wide bounds after 11 s. The open
part has an expected failure, `restartWithAWrongClockWhileAReplicaIsDownDelaysNoTimerAfterTheRepair`.

**Still open.** A leader that restarts while the replica is down sees only two clocks that disagree. Either may be the right one, so
it has to arm from the later one. Correcting those timers after the repair needs the
uncertainty in each timer's row, and changes a due time that the handler has already seen. Refusing input instead would stop
a cluster that has a majority. Neither was built.

**Cost.** A joint suspension of all live replicas, followed by the correction of one wall clock, looks like a jump of that clock. Timers that
are set before the other is corrected can then be early. That breaks the assumption that monotonic clocks keep running. The bounds widen by 0.1% of the downtime, which is 5 s after 83 min.
