# CONN2-F3: a long batch with idempotency keys never succeeds in the Python and TypeScript clients

**Found by** a model tester of the clients.

**Symptom.** `submit_batch` had 100,000 lines for one key and no producer, with a round trip of 24 ms between nodes. It returned `unknown` after 93 s, and again after 91 s, although the first call had applied every event. It was shown with Python; TypeScript is from reading.

**Cause.** `IdempotentBatchDelivery` sends 65 lines of a key per round trip, duplicates included. That takes longer than the clients' fixed 30 s per attempt, and each retry starts at line 1. An abandoned delivery also continues after its connection has closed.

**Fix.** A key with over 1,024 lines starts with probes. A probe names its own idempotency key as its predecessor, so it can apply nothing and needs no order. A stored line gets its outcome, and the first `PREDECESSOR_MISSING` ends the probing. Their number in flight doubles up to 1,024, so a retry passes the stored lines 16 times as fast, and continues where the last attempt stands. Nodes and clients of earlier releases need no change, which a fix in the two clients would.

**Cost.** One more round trip for such a key in a new batch, which takes at least 16. New lines still advance by 65 per commit, so a call can end as `unknown` and need a repeat. An abandoned delivery still continues, which does the retry's work.

**Tests.** `IdempotentBatchDeliveryTest.repeatOfTheLargestBatchOfOneKeyEndsWithinAnAttempt` and `linesAfterAStoredPrefixApplyInOrder`.
