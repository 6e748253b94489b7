# MOVES-F2: one large partition fills two disks (open)

**Found by** the independent tester of moves. The rebuild of a 150 MB partition among empty ones filled two nodes of one copyset,
whose 12 partitions then refused input. `3f50a6f` passes this case.

**Cause.** `ReceiverCapacity` assumes the average size until a partition has filled two receivers.

**No fix was tried.** A `MAX_FILLED_RECEIVER_COUNT` of 1 should stop this input, but delays other rebuilds.
