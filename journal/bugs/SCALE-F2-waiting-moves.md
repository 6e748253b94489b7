# SCALE-F2: one low disk blocked the rebuild of another copyset

**Found by** the independent audit of large clusters: 7 of a dead node's 12 replicas were not rebuilt, with ten healthy nodes.

**Cause.** A working replica is removed only while all others are in sync, which one with a low disk never is. Moves in which
that replica stays therefore never ended, and held the two slots of their receivers.

**Fix.** A move holds no slot once it has promoted a new replica and a staying one is out of sync, for whatever reason.

**Rejected.** Freeing the slot before the promotion would start all copies at once. Removing the old replica anyway would leave
one of three replicas on a disk that is about to fill.

**Test.** `ClusterOperationsTest.movesThatWaitForALowDiskDoNotBlockAnotherRebuild`.

**Cost.** More partitions can have an additional replica at one time. Their moves still wait for the low disk.
