# RACES-F2: a loss of quorum for 1 s stopped a partition for 20 s

**Found by** the independent audit of races.

**Symptom.** The same leader was elected again, and served only after 19 s. Timers were 22 s late.

**Cause.** Proposals that never reached the log made it rebuild its rows from the last checkpoint. It kept the leadership meanwhile,
although its followers were current.

**Fix.** An elected replica that still does not serve 500 ms after its first committed entries hands over to a follower that keeps
up. That also covers a replica that is elected while it replays after a restart.

**Test.** `TimerTest.leaderThatHasToRebuildItsRowsHandsOver`. On real processes, the partition served 1.1 s after the pause.

**Cost.** One more election in that case. The replica still rebuilds its rows, as a follower.
