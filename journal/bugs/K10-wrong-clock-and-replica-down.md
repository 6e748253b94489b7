# K10: one wrong clock delayed timers while a replica was down 

**Found** during development, and on real processes by the independent audit of histories.

**Symptom.** With one clock 5 min ahead and another node down for over 10 s, new timers kept a due time 300 s late.

**Cause.** The sample of the node that was down expired, and two clocks that disagree cannot outvote each other.

**Fix.** A sample stays evidence, for both bounds, until any clock jumps. All intervals are widened by the drift since the oldest
sample, which gives the bounds of that time, so a clock that has drifted toward a stale wrong one is not believed. Call deadlines use the same bounds.

**Test.** `ClockEstimatorTest.peerThatIsDown*` and `TimerTest.wrongClockDelaysNoTimerWhileAReplicaIsDown`. They replace an
assertion that required the wide bounds after 11 s. 

**A clock that jumps, or a leader that restarts, while the replica is down** needs a [third clock](../majority-clock.md#witnesses).

**Cost.** None beyond the above: the bounds widen by 0.1% of the downtime, which is 5 s after 83 min.
