# RECORD3-F1: an application's own emits to `dead-letters` were deleted

**Symptom.** A model tester declared an output named `dead-letters`, and emitted to it. After a rolling restart, its first consumer got 0 of 20 emits, and the journal showed none.

**Cause.** The name was not reserved. The runtime takes every emit of that output without a dead letter for that of a deleted letter, and drops it.

**Fix.** Declaring another output under that name fails, and so does a handler's emit to it. Marking the runtime's own emits was rejected: it changes a format, and consumers would still get two types from one output.

**Cost.** Such an application must rename its output.

**Test.** `ErrorTextTest.deadLetterOutputIsReserved`.
