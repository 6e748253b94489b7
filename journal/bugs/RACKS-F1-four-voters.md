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
