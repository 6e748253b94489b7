# RACKS-F1: a move that waits for a low disk does not survive a zone's loss 

**Found by** the independent audit of zones and rebuilds. A node was drained while its peer was low on disk space. When the drained
node's zone failed, the four partitions that were led from it had no leader. Surviving leaders kept their partitions available.

**Cause.** `Reconfiguration.removeVoter` keeps the leaving voter while a staying one is out of sync, but the promotion of the new
voter does not wait for that. Two of the four voters then share a zone indefinitely.

**Failed attempt.** Demoting the leaving voter to a learner fixed this, but caused [MOVES-F1](MOVES-F1-demoted-survivor.md),
and was reverted.

**Fix.** A learner is promoted only if a removal can follow at once. Four voters remain for the round trip between the two
changes, or longer if a disk degrades exactly then.

**Test.** `DegradedDiskTest.drainBesideALowDiskSurvivesTheLossOfItsZone`. It kills the leaving and the joining node.

## The remaining window is open

`ReconfigurationTest.moveSurvivesTheLossOfItsZoneWhileItHasFourVoters` shows it, as an expected failure. No data is lost, and the partition serves again when either node returns.

**Attempt: a joint quorum.** A majority of both the old and the new three voters is any three, or the two that stay. A [prototype](../../experiments/joint-quorum/README.md)
lists those two first, and accepts them in elections, commits, leases and recoveries. That test then passes, and so did `RaftSimulationTest` with 400 seeds.
`RecoveryTest.leadingLearnerTakesNoReconfigurationStep` timed out, which we did not trace. It was not adopted:

- **It is unsafe if the target changes**, which the random runs did not find. With the voters A, B, C and D, let A and B be the pair, and let a repair remove A. C and D are a majority
  of the new three, while A and B, which have not seen that entry, still form a quorum of the four. The removal needs a step back to plain majorities first, and that step needs three voters again.
- The earlier release must not read the order of voters differently, so the pair needs a new format of the membership entry, in logs, checkpoints and archives.
- The leader's clock needs a majority of the voters, and `RecoveryPlanner` counts them too.

Each of these decides whether committed data survives, while the gain is availability if a zone fails within one round trip of a promotion.
