# BACKUP-F2, BACKUP-F5: cursors of a partition whose split was undone

Found by a model tester of backups. After a restore to before a split, a Java consumer that had read the child got no error, and applied 12 resent emits twice. An HTTP cursor got 503 for good.

**Cause.** A consumer claims only the partitions that exist. An HTTP node could not tell an undone child from one that it had not heard of yet.

**Fix.** In a recovered or restored cluster, `UndoneSplitCheck` asks the cursor store for the missing ids before any reader starts, and ends the consumer with `CONFLICT`. Kafka sinks use it too.
An HTTP cursor ends with its timeline. One from an earlier timeline gets 409 if it has read an undone child. Otherwise it drops that child, and finds the later ones that reuse its id. See [the design](../emit-sequences.md).

**Cost.** Each start of such a consumer makes at least 16 more transactions, which leave cursors at sequence 0 in its store. An HTTP cursor is 8 bytes longer.

**Tests.** `RestoredOutputTest.consumerOfAnUndoneSplitFailsIfItHasHandledTheChildsEmits`; `CursorTokenTest`.
