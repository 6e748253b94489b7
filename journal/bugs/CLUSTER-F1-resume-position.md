# CLUSTER-F1, LEADS-F1: the resume position covered lost events

**Found.** By the independent audits of the cluster tools and of earlier leads. After a restore, resent
events were skipped as duplicates.

**Cause.** A settled position is a claim about all partitions, and no recovery voided it. An instance from
before the recovery could also store its position afterwards, even if it had been fenced.

**Fix.** A recovered partition fences named producers until they open again, and stores the first epoch that
does. Each settled position carries the epoch that reported it. For a recovered partition, the client counts
only that partition's own positions, and those of epochs since the recovery. A resent position that its own
partition has settled is `ACCEPTED`, because its outcome may be deleted.

**Test.** `ResumePositionTest`.

**Attempts and cost.** The minimum over all partitions would be wrong, since idle ones lag. Even the cap needs
them to advance, so a named producer sends its settled position to each lagging partition every 5 s and on
closing: one small write each, not benchmarked. The cap needs a new client, and [older ones are refused](MIXED-F11-old-client-after-restore.md).
