# CLIENT-F16: consumers did not rebalance for minutes after an election

**Found.** By the independent client audit. With a `sessionTimeout` of 5 minutes, two instances fenced each
other, and then partitions had no consumer.

**Cause.** A new leader called its member list incomplete for half of the session timeout, although instances
announce themselves every 400 ms.

**Fix.** That period is at most 2.5 s, as it is by default.

**Test.** `ConsumerClaimTest.instancesWithALongSessionTimeoutRebalanceSoonAfterAnElection`.

**Attempts and cost.** An instance that is paused during an election loses its partitions before its session
timeout.
