# AUDIT-F3: a change of leader ended the backoff of a failing input

Found by the independent audit. Each new leader ran the input at once, and so used up its attempts early.

**Cause.** Only the count of failures was stored.

**Fix.** `RunBackoffs` stores the end as the value of the key's row among the runnable keys, which older nodes
ignore. A leader resumes it once, so that a wrong clock adds at most one backoff.

**Test.** `RetryDelayTest.backoffOfAFailedRunOutlastsChangesOfLeader`.

**Cost and limits.** One small write per failed run.
