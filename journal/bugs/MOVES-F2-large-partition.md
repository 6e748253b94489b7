# MOVES-F2: one large partition fills two disks

**Found by** the independent audit of moves. The rebuild of a 150 MB partition among empty ones filled two nodes of one copyset,
whose 12 partitions then refused input. `3f50a6f` passes this case.

**Cause.** `ReceiverCapacity` assumes the average size until a partition has filled two receivers.

**Fix.** It stops assuming that after the first one.

**Test.** `ControllerTest.partitionFarAboveTheAverageSizeFillsAtMostOneDisk`, which fails without the fix. Its first version accepted two.

**Cost.** Such a partition then needs a receiver with space for twice a replica's whole node, so its rebuild can wait for an operator.

**Second fix.** [Reported sizes](RECEIVER-F2-several-large-partitions.md) replace that rule and its cost.
