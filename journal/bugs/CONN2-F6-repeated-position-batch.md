# CONN2-F6: the retry of a large HTTP batch with positions gets 503 without end

**Found by** a model tester of the clients.

**Symptom.** A batch of 100,000 lines for one partition got 200. With a round trip of 60 ms between nodes, four repeats on another node each got 503. With a handler of 0.5 or 0.9 ms and a round trip of 24 ms, retries advanced until the duplicates alone needed 10 s, and stayed at 98,485 and 45,798 applied events.

**Cause.** `BatchRequest.checkUsedPositions` resends every duplicate under one timeout of 10 s from submission, and keeps no progress. `CreditIssuer.finishRequest` charges the time of duplicates but counts only new inputs, so `SendWindow` stays near its initial 64 inputs.

**Fix.** `PartitionSender` sends the repeats of earlier instances' positions in batches of up to 1,024, outside the send window, and ignores their credit. New inputs still start from the window that they had.

**Rejected by reasoning.** Counting repeats in the credit would open a window for inputs that cost microseconds, which the new inputs after them would then fill with seconds of work. A timeout from the last progress would break the documented answer after 10 s.

**Cost.** A resending producer can queue 4,096 comparisons on a partition, whatever its share. Java clients of earlier releases keep the slow resend.

**Test.** `RepeatedInputTest.creditLimitsOnlyTheNewInputs` counts the round trips of 100,000 repeats. It replaces `LargeBatchTest.creditDividesTheTimeOfARepeatedBatchAmongItsInputs`, which asserted the rejected fix.
