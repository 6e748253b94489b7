# CALLS-F1, LEADS-F5: a refusal became final too early, or never

Found by the independent calls audit. After a short loss of quorum, a handler saw the refusal of a hold that
was placed. The audit of the open leads found that 10% of 503 responses kept 20 of 20 refusals open for 20
minutes.

**Cause.** The wait for an inherited call started with the new term, although the earlier attempt was still in
flight. Each of about 80 retries within the wait could restart it.

**Fix.** An inherited call also waits for the earlier leader's timeout. The intervals between retries of a
refused call double.

**Test.** `DeferredRefusalTest`, `CallVersionTest`.

**Cost and limits.** After a failover, a refusal is final one timeout later. An unknown retry still restarts
the wait, since it may take effect.
