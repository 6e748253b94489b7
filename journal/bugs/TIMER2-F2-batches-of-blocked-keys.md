# TIMER2-F2: batches for blocked keys made a node refuse every other event

- **Found by** a model tester who reviewed the input watermark's second design.
- **Symptom:** one node got 16 batches of 8,000 lines with idempotency keys, for 200 paused keys. Meanwhile 57 of 91 events for a healthy key got 429, "the client has 65536 unanswered requests".
- **Cause:** LIMIT-F1's fix frees a line's slot at its acceptance, up to 8,192 unanswered lines per batch. Each is still a request of the node's one client, so eight batches reached its limit, instead of 64.
- **Fix:** a node's batches share the 8,192 waiting lines. Beyond them, an accepted line keeps its batch's slot. The later lines stay staged, so their timers wait for them.
- **Cost:** while the shared limit is used up, 1,024 lines of blocked keys hold up the rest of their batch for up to 10 s, as on `103c1311`. 56 such batches at once still reach the client's limit.
- **Test:** `IdempotentBatchDeliveryTest.batchesOfBlockedKeysShareOneLimitOnWaitingLines`.
