# CLUSTER-F5: a consumer without a cursor store missed a restore

- **Found by** the independent cluster audit. The consumer kept running, and got 200 new emits under used sequences.
- **Cause:** a recovery resets epochs, so the request was `FENCED` before its cursor was checked. The client took that for a rebalancing, and claimed again.
- **Fix:** for an epoch from before the recovery, `Subscriptions` checks the cursor first. A cursor at a lost emit gets `CONFLICT`.
- **Test:** `RestoreTest.consumerWithoutACursorStoreFailsOnlyIfItSawLostEmits`.
- **Cost and limits:** a consumer that had only prefetched lost emits fails too. A cursor before the kept emits cannot be checked.
