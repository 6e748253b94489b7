# CONN2-F7: another event under a used position applies in another partition

**Found by** a model tester of the clients.

**Symptom.** A named producer crashed after position 1 was processed. Its successor, with resume position 0, sent another event under position 1 to a key of another partition. It got `PROCESSED`, so one position had two applied events. After a clean close, it gets `CONFLICT`. Nothing was lost.

**Cause.** Above the resume position, only the receiving partition compares an input (`ProducerRow.getUsedPosition`), and that partition has never seen the position. From reading, a Kafka source's comparison of resubmitted records has the same gap.

**Fix.** `UsedPositionCheck` holds back an input that is at or below the highest inherited position and above that of its own partition. It reads the used positions of the other partitions in pages, and has a partition that lists the position compare the input. [The design](../positions-across-partitions.md) has the options. HTTP batches, `submit` and the Kafka source use the same producer.

**Cost.** Two comparisons of numbers per submission, and one emptiness test per batch. After a crash, the first such input waits one round trip to every partition that is ahead of it, and fails at its delivery timeout if one stays down. The three new messages need format 5, so the gap remains during an upgrade from format 4, and in the moment before a new cluster raises its format.

**Tests.** `ReusedPositionTest`: `anotherEventInAnotherPartitionIsAConflictAfterACrash`, `onlyThePositionsThatAnotherPartitionHoldsAreConflicts`, `partitionDoesNotReportTheSameEventAsAConflict` and `inputThatAwaitsItsCheckIsNotAppliedIfTheProducerFails`.
