# ARCHIVE-F4: failing calls beyond their budget blocked healthy ones

**Found by** the independent review of the unlanded work. After 400 calls of 50 KB that got status 500, a
healthy call was not sent in 90 s.

**Cause.** Once the budget of failing calls was full, further ones stayed in the window and filled it.

**Fix.** `CallQueues` evicts such a call, and cyclic scans reload the evicted ones into that budget in turn. A reloaded call
keeps its `Retry-After` and deadline. It waits for a refusal from the latest unknown outcome of any evicted call, and a
handover counts it as attempted.

**Rejected.** State in memory for each evicted call would only move the bound.

**Calls that wait for a refusal** first stayed in memory, because the shared time would restart their wait forever. They could
fill the window for `maxProcessingTime`. Their rows now hold their own times (`RefusalWait`). These are monotonic, so a wrong
wall clock cannot shorten the wait, and every other leader ignores them.

**Failed attempt.** Evicting once per second was too slow for a small window. A first failure now triggers it.

**Tests.** `FailingCallsTest.failingCallsBeyondTheMemoryBudgetBlockNoOthersAndGetAttemptsInTurn`,
`callsThatWaitForARefusalBlockNoOthersAndAreRefused`, and its `evictedCall` tests.

**Cost.** Each eviction rewrites the call's row. Retries of evicted calls can be more than 5 s apart. A planned handover
restarts an evicted call's wait for a refusal.
