# AUDIT-F1: a new leader forgot `Retry-After`

Found by the independent audit. A call was sent again at the change of leader, although its service had asked
for a longer wait.

**Cause.** The time of the next attempt was only in memory.

**Fix.** A delay of 2 s or more is stored at once, as an optional last field of the call's row. The row of a
planned handover has every delay.

**Test.** `RetryDelayTest.retryAfterOutlastsChangesOfLeader`.

`ExtremeValueTest` relied on a failover to end its `Retry-After` of `Long.MAX_VALUE`. That value has moved to
`RetryDelayTest.largestRetryAfterEndsTenMinutesLaterAfterAFailover`.

**Cost and limits.** Each such answer rewrites the call's row. A crash before that commit still loses the delay.
