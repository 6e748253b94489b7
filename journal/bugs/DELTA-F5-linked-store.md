# DELTA-F5: a repair replaces a linked store with a plain directory (fixed, except for a mount point)

- **Found by** the independent audit of recent changes. `state` was a symbolic link, and a table file was damaged. The repaired store was beside the log. No data was lost, and `3f50a6f` does the same.
- **Cause:** `StoreRepair` creates the replacement beside the link, and renames the link. No document promises that `state` can be a link.
- **Fix:** the repair works beside the link's target. If that is a mount point, or its parent is not writable, it cannot be renamed, and the repair still replaces the link. The manual states that limit.
- **Test:** `StoreRepairTest.repairKeepsALinkedStoreOnItsVolume`.
