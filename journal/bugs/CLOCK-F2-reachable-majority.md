# CLOCK-F2: two wrong clocks of five set the time while two replicas were down

**Found.** By simulator seed 881006 at `bcae764c`: `LostIntervalIsComplete` reported events that were acknowledged
before the lost interval, and lost.

**Cause.** While a replica is silent, a majority of all recent clocks [narrows the bounds](../majority-clock.md#witnesses).
With three of five replicas up and no witness, that majority was two, and two clocks may be wrong. Both were ahead, so the
lower bound was 264 ms ahead of the true time, and so was a segment's complete time. Timers use the same bound, and could
fire early. Groups of up to four replicas were not affected.

**Fix.** The quorum of that vote also exceeds the number of replicas whose clocks may be wrong.

**Test.** `ClockEstimatorTest.twoWrongClocksOfFiveDoNotDecideWhileTwoReplicasAreDown`.

**Wrong guesses.** That the checker had to allow for wrong clocks, and that the error was 1.65 s. The violation names the time
of the last restore, and the events were lost by the one before it.

**Cost.** With two of five replicas down and no witness, one clock that jumps makes timers late, as it does with one of three
down. Those readings cannot be told from two clocks that are wrong together.
