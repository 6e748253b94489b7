# KEYS-F1, F9: a stale idle timer deleted a key in use

- **Found by** a model tester of keys. After a rollback from a version without a timeout, 20 of 20 used keys were deleted at their old deadline (F1). A redrive of a skipped idle timer deleted a key seconds after its last event (F9).
- **Cause:** a version without a timeout neither postponed nor removed the timer. A redriven firing counted as the current one, and a firing paused its key if the deployment lacked the key type.
- **Fix:** each record of a type without a timeout removes the timer. A redriven firing restarts the timeout. A firing needs no handler, so it no longer pauses a key or becomes a dead letter for that reason.
- **Cost:** one lookup of the timer's name per record. After such a rollback, a key's timeout starts with its next invocation.
- **Tests:** `IdleExpiryTest.useUnderAVersionWithoutATimeoutCountsAfterARollback` and `idleTimerOfARemovedKeyTypePausesNoKey`. No test has a letter of that timer, which only an earlier release writes.
