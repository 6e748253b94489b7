# SCALE-F1: deleting keys filled the disk

**Found by** the independent audit of large clusters. After 60% of a large partition's keys were deleted, all replicas
exited with `No space left on device`, and again at each restart.

**Cause.** One checkpoint copied the live rows of every sparse segment, and freed the sources only afterwards. Tombstones are
small, so the bound on rows in memory did not bound the copies.

**Fix.** `CollectionBudget` gives the running copies of all partitions a third of the free space. A larger collection
continues in further commits of the same checkpoint, each of which frees its sources. If space is short, segments that an open
snapshot retains are skipped, and a node with a shortage collects them once its snapshots are closed.

**Rejected.** One step per checkpoint: a low disk refuses input, so no further checkpoint might come. Never collecting retained
segments: repeated snapshots could postpone collection without bound.

**Test.** `DiskSpaceTest.collectionLargerThanTheFreeSpaceProceedsInSteps` and `segmentsOfAnOpenSnapshotAreNotCopiedOnALowDisk`.

**Cost and limits.** One query of the free space per checkpoint. On a low disk, a checkpoint can wait for another partition's step.
A segment is not collected with less than three times its live bytes free, and holds about 32 MiB. A collection that a restart
interrupts continues at the next checkpoint.
