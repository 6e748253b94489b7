# LIMIT-F5: five legal HTTP batches ended a node

**Symptom.** A model tester sent five batches of 100,000 small events at once to a node with a heap of 256 MiB, which exited with `OutOfMemoryError`.

**Cause.** Only a body's bytes were charged. A line's objects take several times its 80 bytes.

**Fix.** The lines of unanswered batches have a budget of their own, a sixth of the heap. It is charged chunk by chunk, and closes stalled uploads like the budget for bytes. A refused batch frees its share at once, so one of several concurrent batches always completes.

Charging the existing budget was rejected: its 40 MiB would refuse even a single batch at the documented limit.

**Cost.** Concurrent batches of small lines get 429 earlier than before.

**Tests.** `HttpConnectionTest.objectsOfParsedBodiesAreBoundedUntilTheirResponse` and `stalledUploadGivesUpItsObjects`.
