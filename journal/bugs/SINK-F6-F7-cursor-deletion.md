# The deletion of a sink's cursor reset too much

Found by a model tester. After a restore, the cursor was deleted as the manual says. 46 of 60 keys moved to other partitions of a grown topic (SINK-F6), and a sink that had lagged at the restore's time wrote 135 kept emits again (SINK-F7).

**Cause.** One record had the partition count and the positions of all partitions, and a restore moves the acknowledged cursor back too.

**Fix.** A second record, the reset record, replaces a deleted checkpoint. It has the partition count. A sink that stops at a conflict also stores in it each position that the cluster accepts, or the sequence that the refusal names.
These positions last until the sink uses them or writes further emits, so the remedy for a transaction without markers still returns to the acknowledged cursor. A new option was the alternative; this way, the known remedy is the right one.

**Test.** `SinkRestoreTest`, and `TransactionWriterTest.keepsItsPartitionCountIfItsCursorIsDeleted` and `resetPositionsOutlastRestartsAndApplyOnce`. `SinkRestoreTest.deletionOfTheCursorRepeatsNoEmitIfALaterLeaderWroteTheLostOne` shows the open case, as an expected failure.

**Cost and limits.** One more record per start. If a leader that began after the restore's time wrote a partition's last emit, the cluster does not know its history id, and that partition resumes from the acknowledged cursor. Keeping earlier histories would multiply the checkpoint of every transaction, and guessing could skip emits.
