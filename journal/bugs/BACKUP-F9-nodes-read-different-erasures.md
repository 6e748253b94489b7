# BACKUP-F9: the nodes of one restore read different erasures

Found by a model tester of backups. A drill's source erased keys between the `restore` commands of two nodes. The replicas differed, and 17 of 60 processed events were gone after a failover.

**Cause.** Each node listed the ledgers and the lost log itself.

**Fix.** The plan has `PlannedErasures`: how far each stream reached, and per partition a checksum of the erased keys and inputs. A node reads within those bounds, and refuses another result.

**Cost.** Planning reads the ledgers and the lost log once more. A plan has object format 2, because an earlier release would restore other rows from it. For the same reason, no node is restored from an earlier release's plan.

**Tests.** `RepeatedErasureTest.erasureThatIsArchivedAfterThePlanReachesNoNode` and `nodeIsNotRestoredWithoutAPlannedErasure`.
