# REVIEW-F2: the upgrade stopped the messages of a cluster that had once been restored

**Found by** the independent audit of the restore fixes. The fix of [CLUSTER-F4](CLUSTER-F4-messages-after-recovery.md) caused it.

**Cause.** Outboxes waited whenever calls were suspended. An application without services had never needed `enable-calls` after a
restore by the previous release, so its 40 of 40 messages stopped at the upgrade.

**Fix.** They wait only after a recovery that this release applied.

**Test.** `PartitionHeaderTest`. It covers the condition; the audit's script covers the upgrade.

**Cost.** CLUSTER-F4 remains for a restore by the previous release, as before the upgrade.
