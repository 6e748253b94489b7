# HANDOVER2-F1: a node that caught up on many partitions ran out of heap

**Found by.** A model tester.

**Symptom.** A node with 240 partitions and a heap of 256 MiB was paused for 40 s under load. It ended with `OutOfMemoryError` soon after it had resumed.

**Cause.** An empty memory account is never exhausted, and `CommitQueue` then delivered a batch of up to 1 MiB. That is 240 MiB for all partitions,
against a budget of 8 MiB. Each batch is also decoded, and a replica that catches up may hold as many dirty bytes as it has unapplied ones.

**Fix.** A batch from the log's cache is at most the partition's reserved share of the budget, or what is free. One from the disk is at most the share,
because all replicas read at once, and are charged only afterwards.

**Test.** `CatchUpMemoryTest`.

**Cost.** Where the share is below 1 MiB, a replay takes more and smaller reads. Its speed was not measured.

**What remains.** A leader still reads up to 1 MiB per partition for a follower that lags, outside any budget.
