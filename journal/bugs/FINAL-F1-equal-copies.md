# FINAL-F1: two trusted copies with equal logs waited for each other

**Found.** By the independent audit of [RECOVER-F5](RECOVER-F5-copy-before-a-move.md)'s fix. One copy was on a current replica, and one on a former replica. No partition served, and nothing was lost.

**Cause.** The former replica rejoined only if its log was strictly the newest, and the current one needed its vote. The fix's tests had copies of different ages.

**Fix.** It also rejoins beside an equal log.

**Test.** `StaleCopyTest.equalCopiesOfACurrentAndAFormerReplicaServe`. **Cost.** None.
