# STORAGE-F3: checkpoints are larger than the disk reserve

**Found by** the independent storage audit: with the default `limits.dirty-state` of a 16 GiB heap, the checkpoints
at `limits.min-free-disk` filled the disk, and so did every restart.

**Cause.** The rows in memory had no bound that depended on the disk.

**Fix.** `ResourceLimits` limits them to half of the free space, and the node passes each change to its replicas,
which checkpoint what exceeds it. Adding the unwritten bytes to the reserve was rejected: a node would refuse input
and hand over with several GiB free.

**Test.** `ResourceLimitsTest.rowsInMemoryFitTheFreeDiskSpace` and
`ResourceLimitTest.lowerMemoryForRowsCheckpointsIdleReplicas`.

**Cost.** A node with less than twice `limits.dirty-state` of free space caches fewer rows, and checkpoints more
often.
