# RACKS-F3: a redirected rebuild filled the disk of each receiver

**Found by** the independent audit of zones and rebuilds. Nodes had 1,100 MiB free, and partitions 100 MB. A minute after one of
15 nodes crashed, 12 were low on disk space, and 100 of 120 events were refused. That did not end when the node returned.

**Cause.** A regression of CLUSTER-F13's fix. `ReplicaPlanner.blocksRepair` redirected a repair whose receiver ran low, whatever the
next node's free space. The abandoned learner keeps its copy until the move ends, which it never does once no receiver is left.

**Fix.** From format version 3 on, nodes report their free space and the size of their data. `ReceiverCapacity` admits a receiver
that has twice a partition's estimated size, after its other running and planned copies. While no disk is low, one node may get
more, so that a high estimate alone stops no move. A plan that met a shortage is renewed in each report interval. Without sizes, a
blocked repair is redirected only to a node without partitions.

**Rejected.** Deleting abandoned copies needs proof that they never voted, and does not free the shared log. Excluding all peers of a
low node would stop the rebuilds of a small cluster, however large its other disks.

**Wrong guesses.** The first version checked only repairs; the moves that restore the spread over zones then filled the same disks.
The sizes were first optional fields of `NodeStatus`, but a truncated frame must not decode.

**Tests.** `DegradedDiskTest.rebuildThatFillsItsReceiverLeavesOtherPartitionsAvailable` has no sizes. Three tests in `ControllerTest`,
from `rebuildThatFitsNowhereFillsOneDiskAndResumesOnceANodeHasSpace` on, model them.

**Cost and limits.** One more message per report. The estimate is a node's average partition: a far larger one can fill one receiver (two before the fix of MOVES-F2),
after which it needs space for all data of its node. While a disk is low, a move that would barely fit waits. A filled receiver
keeps its copy until its move ends, also if the dead node returns.
