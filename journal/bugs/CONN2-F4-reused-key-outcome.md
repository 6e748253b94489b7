# CONN2-F4: a batch with a reused idempotency key stayed `unknown`

**Symptom.** A model tester's batch had one reused key and one other line. It got 422 with the outcome `unknown` every time, so a sender that repeats unknown batches never advanced.

**Cause.** Any stored line made the outcome unknown, although this answer gives every line's outcome.

**Fix.** The outcome is `failed`, which is final. `not_applied` would be untrue for the other lines, and a new value would be unknown to existing clients.

**Test.** `HttpApiTest.batchWithIdempotencyKeysNamesItsInvalidAndConflictingLines`, which had expected `unknown`.
