# NODE2-F4: a corrupt store on a bind mount kept its node from starting

- **Found by** a model tester, who tried the repair in place with another kind of mount.
- **How it showed:** `state` was a bind mount from the data directory's own file system, as with two volumes of a container. After a corruption, each start exited with "Device or resource busy".
- **Cause:** `StoreRepair.canRename` compared file stores, which are equal for such a mount, and so the repair renamed the mount point.
- **Fix:** it also tries to rename a missing file into the parent. Linux reports different mounts before it looks for the file, so that needs no free space.
- **On real nodes,** with an emptied `FORMAT` file on such a mount, the earlier code exited, and the fix became ready.
- **Cost:** one system call per start.
- **Test:** `BindMountTest`, which is skipped where the system allows no user namespace.
