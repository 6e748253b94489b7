# RACKS-F3: a redirected rebuild fills the disk of each receiver (open)

**Found by** the independent tester of zones and rebuilds. Nodes had 1,100 MiB free, and partitions 100 MB. A minute after one of
15 nodes crashed, 12 were low on disk space, and 100 of 120 events were refused. That did not end when the node returned.

**Cause.** A regression of CLUSTER-F13's fix. `ReplicaPlanner.blocksRepair` redirects a repair whose receiver runs low, whatever the
next node's free space. The abandoned learner keeps its copy until the move ends, which it never does once no receiver is left.

**No fix was tried.** Dropping abandoned learners alone would copy in an endless cycle. The planner also has to remember failed
receivers, or compare sizes.

**Expected failure.** `DegradedDiskTest.rebuildThatFillsItsReceiverLeavesOtherPartitionsAvailable`. It marks a node as low on disk
space while that has the rebuilt replica.
