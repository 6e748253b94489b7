# AUDIT-F2: a planned handover restarted the wait for a refusal

Found by the independent audit. After a handover, a refusal was withheld for `maxProcessingTime`, even if no
attempt had an unknown outcome.

**Cause.** The handover's row held only the last attempted sequence, so each attempted call was treated as after
a failover.

**Fix.** The row also lists the age of each call's last unknown attempt. The successor counts it from the start
of its term, which errs towards waiting. Rewriting the calls' rows was rejected, because they hold the requests.

**Test.** `RetryDelayTest.refusalIsFinalAfterHandoversIfNoAttemptWasUnknown`,
`handoversContinueTheWaitForARefusal` and `handoverKeepsTheWaitThatAFailoverHasStarted`.

**Cost and limits.** Up to about 1 MiB in the last entry. Calls beyond 50,000, or outside the window in memory,
wait as after a failover.
