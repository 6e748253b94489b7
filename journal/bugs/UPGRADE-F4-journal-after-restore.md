# UPGRADE-F4: a message's journal record could not be read after a restore

**Found by** the independent upgrade audit. 20 of 20 journal reads got 400 `For input string: "14522768228363"`.

**Cause.** The journal reported a message's outbox id as its source partition. After a restore, that id also contains the recovery id.

**Fix.** `StoredRecord` takes the partition from the id with `Outbox.getPartition`, so every reader gets the partition, also from records stored earlier.

**Test.** `RestoredBackupTest.journalNamesTheSourcePartitionOfAMessageAfterARestore`.

**Cost.** None.
