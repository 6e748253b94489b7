# DELTA-F5: a repair replaces a linked store with a plain directory (open)

- **Found by** the independent tester of recent changes. `state` was a symbolic link, and a table file was damaged. The repaired store was beside the log. No data was lost, and `3f50a6f` does the same.
- **Cause:** `StoreRepair` creates the replacement beside the link, and renames the link. No document promises that `state` can be a link.
- **Considered, and not tried:** resolving the link first. If its target is a mount point, that cannot be renamed, and a node that now repairs itself would fail to start.
- **Test:** `StoreRepairTest.repairKeepsALinkedStoreOnItsVolume` is the expected failure.
