# RECOVER-F1: an ordinary move started a recovery of a healthy partition

- **Found by** the independent recovery audit. After a drain, 4 of 4 partitions suspended their calls. After a node's death, the repair stopped a partition and the control group, although two of three replicas were intact.
- **Cause:** `trust-data-directory` or `force-recover` had given a former replica a term with a new recovery id. Its deletion kept that term. When the node got the partition again, the leader adopted the term from its learner.
- **Fix:** a deletion replaces a hard state that has a recovery id or lost nodes with that of an empty disk. This covers a term that the replica adopted from another former replica. Each start repeats it, which clears the terms that the previous release has left.
- **Why the term may go:** a new replica learns its term from the voters before it votes, as after a [lost disk](../disk-loss.md).
- **Test:** `StaleCopyTest.moveToANodeThatDeletedARecoveredReplicaStartsNoRecovery`.
- **Cost:** none known.
