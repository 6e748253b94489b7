# MOVES-F1: `force-recover` skipped a demoted survivor

**Found by** the independent audit of moves. While a move waited, all but the leaving replica were lost. Nothing was recovered.

**Cause.** The fix of RACKS-F1 made that replica a learner. `ForcedRecovery` and `RaftContext.excludeMissingMembers` need a voter.

**Fix and cost.** That fix was reverted, so RACKS-F1 is open again.

**Test.** `DegradedDiskTest.leavingReplicaOfAWaitingMoveCanBeTheOnlySurvivor`.
