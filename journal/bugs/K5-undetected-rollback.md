# K5: old data that looks intact

- **Known from** [restored copies](../restored-copies.md). Old data served with calls enabled, and reused call ids.
- **Cause:** the link that exposes an in-place restore was renamed only when the log opened or closed. A backup of a running node that was restored after a crash, without links, matched it. A block-level snapshot, and a directory that is moved aside and back, change nothing that a node can see.
- **Fix:** after each batch, the link's modification time gets the manifest's generation, with a checksum in the microseconds so that `touch` is ignored. Since [CORE-F3](CORE-F3-call-id-after-restore.md), even an undetected rollback reuses no call id for another request.
- **Rejected:** renaming or replacing the link would make a running backup fail on a file that has vanished. New id ranges in every term would turn each repeated timer's call into a second effect, and would not suspend calls either.
- **What cannot be fixed:** snapshots of all disks at one instant are bit for bit what a power loss at that instant leaves, and after a power loss the cluster must serve without an operator. The same holds for a directory that was moved back, since `mv` must leave it intact. Only a witness outside the rolled-back disks can tell: a peer, or a producer or consumer with a later position, and those already fail.
- **Tests:** `WriteAheadLogFileTest.detectsABackupOfAnOpenLogThatIsRestoredAfterACrash` and `StaleCopyTest.blockLevelRollbackOfAllNodesReusesNoCallId`. `blockLevelRollbackOfAllNodesSuspendsCalls` is the expected failure for the rest.
- **Cost:** one `utimensat` per batch, without a sync; not measured.

## In-place restores that equal `chown -R`

- **Found by** the independent audit of the operator's tools, beside [TOOLS-F3](TOOLS-F3-truncated-link-time.md). `rsync -a --inplace --ignore-times` of running nodes' backups, after a crash, lost 20 of 20 later events.
- **Why it stays open:** it keeps every inode and creation time, restores every modification time, and advances every change time. So does `chown -hR` after a crash at the time of the backup, which must stay intact. A marker that is replaced while the node runs would tell them apart, and was rejected above.
- **Test:** `WriteAheadLogFileTest.detectsARestoreInPlaceThatAlsoRewritesTheIdentityFile` is the expected failure.

## Witnesses outside the partition

- **Found by** a second reading of the argument above. It names peers as witnesses, but only nodes that shared a group remembered a position. One rolled-back copyset of a larger cluster served with calls enabled, although the controller had seen its newer data.
- **Fix:** at format 3, every node remembers the position of each node that sends to it. Such a memory can predate a later loss, so it counts only if its boot number is at most 64 above the current one. A loss restarts those numbers from the clock in milliseconds.
- **Test:** `StaleCopyTest.blockLevelRollbackOfOneCopysetWaitsForTheOperator`.
- **Cost and limits:** up to one small metadata write per second and sender. A rollback to before the node's last loss or restore is still left to the peers. The argument above holds if all witnesses are rolled back or unreachable.

**Since [the online recovery](../recovery.md):** With an archive, a start compares the log with it (`ArchiveCheckTest`). Without one, the argument above stands.

## Within the archive's lag (RECORD2-F9)

- **Found by** a model tester: all disks returned in place to a snapshot before the next upload, and the cluster served 1 of 21 processed events.
- **Narrowed:** the start also checks the [call records](../call-records.md), so a rollback that has lost a recorded call no longer serves, and `recover` or `restore` then pauses that call's key.
- **Why the rest has no fix:** take an event that is acknowledged before any byte about it has left the rolled-back disks. A power loss just before that event leaves the same disks and the same store, and must serve without an operator. So detection needs a write to the store before each acknowledgement, and input would have to stop while the store is down. The promise that the cluster serves during an outage of the store excludes that.
- **Ideas that fail on the same argument:** a marker in the store that says "running", since it is also set at a power loss; a shorter upload interval, which only shrinks the window; the kernel's boot id, which is unchanged after a killed process as well as after an in-place restore.
- **Tests:** `ArchiveCheckTest.rollbackWithinTheLagIsDetectedByACallRecord`. `rollbackWithinTheLagIsDetectedWithoutACall` is the expected failure.
