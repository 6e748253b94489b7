# OVERLOAD-F5: functions that waited for a core exceeded their rate limit

Found by the independent overload audit. Behind eight long computations, 60 requests left in one second at a limit
of 20.

**Cause.** The rate permit was used when the attempt went to the transport. The attempts that waited there started
together.

**Fix.** An attempt that gets no core within 10 ms waits until one is free, and then asks `ServiceQueue` for a new
permit. Such renewals precede new attempts.

Rejected by reasoning: pacing on each node does not bound the cluster's rate. Reporting the attempt as not
processed would open the circuit breaker. Keeping the core during the renewal allows one start per round trip.

**Test.** `FunctionRunnerTest.delayedAttemptRenewsItsRatePermit` and
`ServiceQueueTest.renewedPermitsCountAgainstTheRateAndPrecedeNewAttempts`.

**Cost.** A delayed attempt uses at least two permits, which other nodes then lack.
