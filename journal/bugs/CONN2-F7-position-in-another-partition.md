# CONN2-F7: another event under a used position applies in another partition (open)

**Found by** a model tester of the clients.

**Symptom.** A named producer crashed after position 1 was processed. Its successor, with resume position 0, sent another event under position 1 to a key of another partition. It got `PROCESSED`, so one position had two applied events. After a clean close, it gets `CONFLICT`. Nothing was lost.

**Cause.** Above the resume position, only the receiving partition compares an input (`ProducerRow.getUsedPosition`), and that partition has never seen the position. From reading, a Kafka source's comparison of resubmitted records has the same gap.

**Fix.** None was attempted. An opening producer could read the positions above its resume position from all partitions, and refuse one that another partition holds.

**Test.** `ReusedPositionTest.anotherEventInAnotherPartitionIsAConflictAfterACrash` is expected to fail.
