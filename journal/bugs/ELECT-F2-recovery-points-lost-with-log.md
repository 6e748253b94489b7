# ELECT-F2: a leader that had lost its log let a newer copy be overwritten

- **Found by** the independent audit of elections. After a recovery, a node lost its log, kept its state store, rejoined, and later led. A newer copy
  then joined, and 40 of 40 of its events were gone.
- **Cause:** the [recovery points](MIRROR-F2-newer-copy-after-recovery.md) are in the log's metadata. The new log started at a checkpoint that already had
  the recovery id, so `RecoveryPointGuard` never queried them again.
- **Fix:** in each term, a follower that has reached its leader's recovery id queries the points that it lacks, and stores them. It uses the existing
  messages, compares nothing, and delays no append or snapshot.
- **Test:** `LateCopyTest.newerCopyStaysIntactIfTheLeaderLostItsLogAfterTwoRecoveries`, and its counterpart with an equal copy.
- **Cost:** a round trip and a write per missing point.
- **Limit:** only the leader is queried. If it lacks the point too, as after the loss of every log, the point stays unknown. That is listed with MIRROR-F2.
