# A failed checkpoint keeps a full disk full

**Found by** an independent audit, by reading the code, without a reproduction on a real node.

**Cause.** Its segment files were deleted only by the next opening, after steps that need space themselves.

**Fix.** A checkpoint that fails before its commit unlinks its files. One whose commit fails, or whose process ends
meanwhile, still leaves them to the opening. The fixes of STORAGE-F2, STORAGE-F3 and K6 keep space for that.

**Test.** `DiskSpaceTest.failedCheckpointLeavesNoSegmentFile`.

**Cost.** None.
