# RACKS-F1: a move that waited for a low disk did not survive a zone's loss

**Found by** the independent tester of zones and rebuilds. A node was drained while its peer was low on disk space. When the drained
node's zone failed, the four partitions that were led from it had no leader. Surviving leaders kept their partitions available.

**Cause.** `Reconfiguration.removeVoter` kept the leaving voter while a staying one was out of sync, but the promotion of the new
voter did not wait for that. Two of the four voters then shared a zone indefinitely.

**Fix.** The leaving replica waits as a learner, whatever keeps the other voter out of sync. Its copy stays current, and is deleted
under the same condition as before. Every quorum of four voters contains a quorum of the remaining three, so no availability is lost.
That does not hold for an odd number of voters, which stays as it is.

**Rejected.** Delaying the promotion misses a voter that falls behind just after it, and hides from `MoveScheduler` that the copy has
ended. Removing the old replica at once deletes a working copy beside a failing disk.

**Tests.** `DegradedDiskTest.drainBesideALowDiskSurvivesTheLossOfItsZone`, and in `ReconfigurationTest`,
`leavingReplicaIsALearnerWhileAStayingOneLags` and `waitingMoveSurvivesTheLossOfItsLeavingReplicaAndItsNewLeader`.

**Cost and limits.** A waiting move commits on two of three voters instead of three of four. Every move still has four voters for a
moment, and for about 3 s if its leader leaves.
