# SCALE-F4: followers with slow fsyncs were rarely in sync

**Found by** the independent audit of large clusters. With fsyncs of 200 ms, all partitions were under-replicated, and moves took
3 to 10 times as long as before the fix for [K4](K4-damaged-last-write.md), which caused this.

**Cause.** An entry had to be durable within 500 ms. It waits for up to two writes of the log, which had become six fsyncs.

**Fix.** `Replicator` has two limits: 500 ms until an entry is received, and three times that until it is durable. A learner is
promoted only once it has durably stored the log of the time at which it became ready.

**Rejected.** One limit of 1.5 s, with which a follower that works through a backlog would count as in sync.

**Test.** `ReconfigurationTest.replicasWithSlowWritesStayInSyncAndMoveUnderLoad`. `learnerWhoseWritesHangIsNotPromoted` covers
the condition for promotion.

**Cost and limits.** A follower whose disk hangs counts as in sync until it reports the stall, after 1 s instead of 0.5 s. As before
K4, followers under load are intermittently out of sync with fsyncs above 250 ms.
With 200 ms, the rebuild of 12 replicas ended 76 and 77 s after the failure, and 39 s after it before K4. The likely reason, which was not
measured separately, is that each membership change and election still waits for three fsyncs.
