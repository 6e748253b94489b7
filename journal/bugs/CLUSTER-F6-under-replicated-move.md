# CLUSTER-F6: `status` hid an under-replicated moving partition

Found by the independent cluster audit. The runbook's disk replacement, which waits for an empty list,
stopped a partition for good.

**Cause.** The count of voters in sync included the one that the move removes.

**Fix.** A group is under-replicated unless every replica of its target is in sync.

**Test.** `ClusterStatusTest`.

**Cost and limits.** A moving partition is listed until its new replica votes.
