# CLUSTER-F7: a restarted node was ready before it had caught up

Found by the independent cluster audit. It was ready while it lacked 89 to 97% of the missed entries, so the
next restart stopped all commits. `status` showed it in sync.

**Cause.** Readiness used the follower's own commit index, which ends with its log. The leader counted a
follower as in sync once it reached the index from before its outage.

**Fix.** `CatchUpMonitor` compares with the commit index in the leader's appends, all the time. A node that
stays in a moving partition is no longer exempt. The leader counts a follower that reached its target late
only once it reaches the next in time.

**Test.** `ClusterOperationsTest.restartedNodeIsReadyOnlyOnceItHasCaughtUp` and
`ReplicationTest.followerWithABacklogIsNotInSyncAfterItsRestart`.

**Cost and limits.** A node is not ready while the log of one of its replicas is over 2 s behind.
