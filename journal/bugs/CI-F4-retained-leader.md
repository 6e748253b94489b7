# CI-F4: a service's recent commits retained an ended leadership

**Found by** CI. The short `poison` and `random` scenarios each ended with a `retained_leader_count` of 1. In both, a node had
handed a partition back about 2 s before the end. No local run had failed, presumably because a loaded machine takes longer
to reach the memory sample.

**Cause.** The fix of AUDIT-F5 made `ServiceQueue` remember when each leadership had last committed a call's result. The key of that
map reaches the `Leader` and all rows of its term, and an entry stayed for 3 s, even if its term had ended.

**Fix.** An entry is removed at the first tick after its leadership ends. The shutdown, which needs only the time of the last commit,
now reads that from a field of its own.

**Rejected.** Waiting 3 s before the sample, or sampling again: both change a failing fault test.

**Test.** `ServiceQueueTest.recentCommitDoesNotRetainAnEndedLeadership`, which fails without the fix. On real processes, each of three nodes
was paused for 0.9 s under 1,000 events/s, and its heap was counted 1.1 s later, while it led nothing. They had 2, 2 and 3 instances
of `Leader` before the fix, and none with it.

**Cost.** One check per recently committing partition, service and tick. It was not measured.
