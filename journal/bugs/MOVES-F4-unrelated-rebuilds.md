# MOVES-F4: at format version 2, a slow receiver stops unrelated rebuilds

**Found by** the independent audit of moves. None of a second dead node's 12 replicas was rebuilt in 80 s.

**Cause.** A regression of the fixes of RACKS-F2 and RACKS-F3. `Controller` passes slow nodes to `ReceiverCapacity` as low disks.
Without reported sizes, it then refuses every receiver that has a partition.

**Fix.** `ReceiverCapacity` gets only the nodes whose disks are low.

**Test.** `ControllerTest.slowReceiverStopsNoOtherRebuildWithoutReportedSizes`, which fails without the fix.

**Cost.** None is known.
