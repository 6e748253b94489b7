# LIFECYCLE-F1: a snapshot left a gap in an archive that was never down

- **Found by** a model developer, with the [simulation of key lifecycles](../lifecycle-simulation.md): seeds 2106, 2420, 2595 and 2959 of its first 2,400. After a restore to an earlier time, a resent event brought an erased key's data back, or the erasure was not repeated at all.
- **Cause:** a replica installed a snapshot that was newer than the archive's last entry, and then led before the old leader's next upload. It lacked the entries in between, so it uploaded its rows instead. The archive then lacked those entries for good, with their erasures, their inputs' digests and their points in time. The manual allowed such a gap only after an outage of the store.
- **Fix:** `SnapshotSender` holds back the end of a transfer until the archive has the snapshot's index, and has the leader upload at once. It waits at most 5 s, and not while uploads fail.
- **Rejected:** a leader with a gap hands over to a replica that has the entries. That would also cover an outage of the store, but no node knows where its peers' logs start, and the handover would compete with those for balance and slow nodes.
- **Cost:** with an archive, a transfer takes one upload and one tick longer if its checkpoint is newer than the archive. Without one, nothing changes.
- **Remainder:** a gap is still possible while the store is down or more than 5 s behind, and while a partition's first checkpoint is being uploaded.
- **Test:** `ArchiveUploadTest.replicaThatLeadsRightAfterItsSnapshotLeavesNoGap`. On three real nodes, a preferred leader that returned and needed a snapshot left a gap of 118 entries before the fix, and none after it.
