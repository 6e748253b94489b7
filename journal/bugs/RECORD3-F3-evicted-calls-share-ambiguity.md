# RECORD3-F3: one evicted call's 503 made other calls' refusals unknown

- **Found by** a model tester. 594 calls got 429 and then 402, beside six that got 503. Up to 584 ended as unknown.
- **Cause:** `EvictedCalls` kept only the latest ambiguous attempt of any evicted call, and gave it to each call that it reloaded.
- **Fix:** each eviction stores the call's own `RefusalWait`, also without a refusal. A planned successor uses it if it has no ambiguity, which needs no clock.
- **Cost:** 24 bytes in the row of each evicted call. Format 4 reads that row, and uses only a wait that its own leader has written.
- **Test:** `FailingCallsTest.unknownOutcomeOfAnEvictedCallDoesNotSpreadToOthers`.
