# KAFKA-F4: a paused JDBC writer stopped the other

**Found by.** The independent connector audit.

**Symptom.** 0 rows for 41,600 emits.

**Cause.** The paused instance kept a cursor's row lock, and the other's only handler thread waited
for it.

**Fix.** Each partition has a virtual thread, and PostgreSQL ends a transaction that is idle for 5
s. That timeout does not cover a pause in the middle of a statement, which blocked its own
partition until the fix of [EDGE-F2](EDGE-F2-paused-jdbc-batch.md).

**Test.** `ShipmentUpdateWriterTest.blockedTransactionDoesNotStopOtherPartitions`. It uses H2, so it
does not cover the timeout.

**Cost.** Up to one connection per partition, and one more statement per transaction.
