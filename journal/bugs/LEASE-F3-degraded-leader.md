# LEASE-F3: a leader with degraded links was never replaced

**Found by** the independent lease audit. With 500 KB/s for a load of 1 MB/s, inputs took a median of 16.6 s.

**Cause.** A regression of HISTORY-F4's fix. Its limit applied to the link's queue, but the backlog was in the leader's log.

**Fix.** Consecutive delays count as one. The replaced leader gets no group back for a minute.

**Test.** `SlowLinkTest.leaderWhoseLinksAreAlwaysBusyIsReplacedForAMinute`.

**Cost.** The replacement still takes over 10 s, where the previous release took about 2 s. If all links are saturated, leaders
change until the limit has doubled often enough.

**The rest.** 9 of 50 timers were still over 5 s late. A leader now [steps down by itself](../slow-nodes.md#what-is-on-main) within about 2 s, if any link has
carried more. `leaderWhoseLinksCarryLessThanBeforeIsReplacedWithinTheDeadlineOfTimers` tests that.

Bounding the uncommitted bytes by the measured commit rate was examined, and not built. It would keep timers on time, but heartbeats
would then arrive evenly, so that followers would never replace the leader, and inputs would again wait without a bound. Within 5 s,
a follower cannot tell this leader from one of `slowTransferCausesNoElectionInAnyGroup`, whose transfers take 6.2 s.

**The peers now produce that evidence.** That test's links are all slow, and this leader's alone are, so the followers can tell the two apart by measuring
the link between them. Once a peer's pings have queued for 1 s while its bytes arrive, a node sends padding on its other links, in bursts that double
from 8 KiB until one takes 20 ms or has 2 MiB (`LinkProbe`). A quarter of the result counts as carried, since a leader divides its interface among its
followers. The padding is a relayed message without a receiver, which earlier releases discard, so no format changes.

A constant stream at twice the leader's rate was rejected without being built: where all links are slow, it would delay the other groups' heartbeats for seconds.

**Test.** `leaderWhoseLinksAreAlwaysBusyIsReplacedWithinTheDeadlineOfTimers`, which was an expected failure. It was not repeated on real links.

**What remains.** A leader whose links have over a fifth of the others' bandwidth, and none of which has carried more, is still replaced only after 10 s.
`leaderWithAQuarterOfItsPeersBandwidthIsReplacedWithinTheDeadlineOfTimers` shows that, as an expected failure.
A shaper that allows bursts of megabytes makes the probe overestimate, so a large transfer on equally shaped links can cause an election.
