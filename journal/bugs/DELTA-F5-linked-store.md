# DELTA-F5: a repair replaces a linked store with a plain directory

- **Found by** the independent audit of recent changes. `state` was a symbolic link, and a table file was damaged. The repaired store was beside the log. No data was lost, and `3f50a6f` does the same.
- **Cause:** `StoreRepair` creates the replacement beside the link, and renames the link. No document promises that `state` can be a link.
- **Fix:** the repair works beside the link's target. If that is a mount point, or its parent is not writable, it cannot be renamed. `InPlaceReplacement` then builds the new store in a subdirectory and exchanges the files, in steps that a start resumes. That also covers a `state` that is itself a mount point.
- **Cost:** none.
- **Test:** `StoreRepairTest.repairKeepsALinkedStoreOnItsVolume`, `repairKeepsAStoreThatCannotBeRenamedInItsDirectory` and `interruptedRepairInPlaceIsCompleted`. On real nodes with a tmpfs, the earlier code replaced the link, and could not start if `state` was the mount point. Both now repair on the volume.
