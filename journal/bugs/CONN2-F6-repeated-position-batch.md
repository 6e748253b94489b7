# CONN2-F6: the retry of a large HTTP batch with positions gets 503 without end (open)

**Found by** a model tester of the clients.

**Symptom.** A batch of 100,000 lines for one partition got 200. With a round trip of 60 ms between nodes, four repeats on another node each got 503. With a handler of 0.5 or 0.9 ms and a round trip of 24 ms, retries advanced until the duplicates alone needed 10 s, and stayed at 98,485 and 45,798 applied events.

**Cause.** `BatchRequest.checkUsedPositions` resends every duplicate under one timeout of 10 s from submission, and keeps no progress. `CreditIssuer.finishRequest` charges the time of duplicates but counts only new inputs, so `SendWindow` stays near its initial 64 inputs.

**Fix.** None was attempted. The credit could count compared inputs, and the timeout could count from the last progress, which [CONN2-F8](CONN2-F8-slow-submit.md) needs too.

**Test.** `LargeBatchTest.creditDividesTheTimeOfARepeatedBatchAmongItsInputs` is expected to fail. It checks the credit, because a producer's repeat of 100,000 inputs did not time out in the simulator, where a comparison takes no virtual time.
