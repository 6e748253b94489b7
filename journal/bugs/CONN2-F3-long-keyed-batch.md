# CONN2-F3: a long batch with idempotency keys never succeeds in the Python and TypeScript clients (open)

**Found by** a model tester of the clients.

**Symptom.** `submit_batch` had 100,000 lines for one key and no producer, with a round trip of 24 ms between nodes. It returned `unknown` after 93 s, and again after 91 s, although the first call had applied every event. It was shown with Python; TypeScript is from reading.

**Cause.** `IdempotentBatchDelivery` sends 65 lines of a key per round trip, duplicates included. That takes longer than the clients' fixed 30 s per attempt, and each retry starts at line 1. An abandoned delivery also continues after its connection has closed.

**Fix.** None was attempted. The clients could split such a batch or scale the attempt's timeout with its lines, or the node could compare duplicates faster. A delivery should stop when its connection closes.

**Test.** `IdempotentBatchDeliveryTest.repeatOfTheLargestBatchOfOneKeyEndsWithinAnAttempt` is expected to fail: the repeat takes 37 s of virtual time. It covers only the node, so a fix in the clients needs a test there instead.
