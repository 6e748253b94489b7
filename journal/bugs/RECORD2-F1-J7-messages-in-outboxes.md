# RECORD2-F1 and J7: a timer overtook a message in an outbox, and claimed complete inputs

**Found by** a model tester, who cut the link from the sender's leader to the receiver's for 2.5 s. An earlier audit had seen it under overload, with messages that waited up to 3.2 s.

**Symptom.** The receiver's timer was due 1.5 s after its cancellation had committed. It fired with `hasCompleteInputs()` true, and the message ran after it.

**Cause.** The watermark was a minimum over clients only. A message also took its arrival for its submit time, so one that arrived late fired the timer itself.

**Fix.** Nodes report to each other up to when their partitions' messages have been accepted, and a message carries its commit time. See [the design](../message-watermark.md), which has the costs.

**Test.** `MessageWatermarkTest`. The simulator's `TimersOrderedWithInputs` now also checks every message against the watermarks of the firings ahead of it.
`firstMessageLeavesTheFiringIncompleteAlthoughNoReplicaOfItsReceiverKnowsOfIt` shows the [open case](../message-watermark.md#the-first-message), as an expected failure.
