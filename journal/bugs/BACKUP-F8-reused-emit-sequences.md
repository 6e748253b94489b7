# BACKUP-F8: a restore reused emit sequences

Found by a model tester of backups. A consumer that deduplicated by `(partition, sequence)` skipped 60 of 60 new emits, without an error.

**Cause.** A restore or a recovery continued each output after its last surviving emit. Only a stored cursor's history id could tell the two emits apart.

**Fix.** Sequences start a new range, like invocation ids. The history id holds the offset, and the client adds it. See [the design](../emit-sequences.md).

**Cost.** Sequences have a gap there, and need 53 bits. A Java client of format 4 still shows the reused numbers. A resent event's emit has a new sequence, so a consumer without a cursor store handles it again.

**Tests.** `RestoredOutputTest`; `ErasureHistoryTest` checks that no identity ever means two emits. `restoreThatLosesNoEmitLeavesNoGap` shows the gap, as an expected failure.
