# K10: one wrong clock delayed timers while a replica was down (partly fixed)

**Found by** the developers, and on real processes by the independent tester of histories.

**Symptom.** With one clock 5 min ahead and another node down for over 10 s, new timers kept a due time 300 s late.

**Cause.** The sample of the node that was down expired, and two clocks that disagree cannot outvote each other.

**Fix.** A sample stays evidence, for both bounds, until any clock jumps. All intervals are widened by the drift since the oldest
sample, which gives the bounds of that time, so a clock that has drifted toward a stale wrong one is not believed. Call deadlines use the same bounds.

**Test.** `ClockEstimatorTest.peerThatIsDown*` and `TimerTest.wrongClockDelaysNoTimerWhileAReplicaIsDown`. They replace an
assertion that required the wide bounds after 11 s. The open part has an expected failure,
`TimerTest.clockThatJumpsWhileAReplicaIsDownDelaysNoTimerAfterTheRepair`.

**Still open.** A clock that jumps, or a leader that restarts, while the replica is down. The leader cannot tell a peer's jump ahead
from a suspension of its own machine, and trusting itself would then arm timers early. Correcting those timers after the repair needs the
uncertainty in each timer's row, and changes a due time that the handler has already seen. Refusing input instead would stop
a cluster that has a majority. Neither was built.

**Cost.** None beyond the above: the bounds widen by 0.1% of the downtime, which is 5 s after 83 min.
