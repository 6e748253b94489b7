# LEASE-F3: a leader with degraded links was never replaced

**Found by** the independent lease audit. With 500 KB/s for a load of 1 MB/s, inputs took a median of 16.6 s.

**Cause.** A regression of HISTORY-F4's fix. Its limit applied to the link's queue, but the backlog was in the leader's log.

**Fix.** Consecutive delays count as one. The replaced leader gets no group back for a minute.

**Test.** `SlowLinkTest.leaderWhoseLinksAreAlwaysBusyIsReplacedForAMinute`.

**Cost.** The replacement still takes over 10 s, where the previous release took about 2 s. If all links are saturated, leaders
change until the limit has doubled often enough.

**The rest.** 9 of 50 timers were still over 5 s late. A leader now [steps down by itself](../slow-nodes.md#what-is-on-main) within about 2 s, if any link has
carried more. `leaderWhoseLinksCarryLessThanBeforeIsReplacedWithinTheDeadlineOfTimers` tests that. The case without such evidence remains an expected failure.

Bounding the uncommitted bytes by the measured commit rate was examined, and not built. It would keep timers on time, but heartbeats
would then arrive evenly, so that followers would never replace the leader, and inputs would again wait without a bound. Within 5 s,
a follower cannot tell this leader from one of `slowTransferCausesNoElectionInAnyGroup`, whose transfers take 6.2 s.
