# J1, J2: an old cluster that is cut off, and a store that is rolled back

Both are known from [the archive's audit](../audit-archive.md). Neither has a fix that keeps the other promises.

## J1: the old cluster keeps running

- **How it shows:** after a restore, old nodes that reach neither the new cluster nor the store still acknowledge input, fire timers and call.
- **Proof:** take two runs in which the store stops answering the old nodes. In one it is down. In the other they are cut off, and an operator restores elsewhere. The old nodes receive the same bytes in both. In the first they must keep serving, with timers and calls, as [documented](../../docs/backup.md#while-the-store-is-down). So they do in the second.
- **Ideas:** a lease in the store is the same choice, with a delay: the cluster stops when an outage outlasts it, and every restore waits that long. Clients as witnesses reach only a cluster that they also use, and do not stop its timers. A [call record](../call-records.md) that looks for a plan helps only while the store answers, and then the nodes already stop within an upload interval.
- **What holds:** calls with archived intents are never sent by both clusters, because they do stop with the store.
- **Test:** `SupersededNodeTest.oldClusterThatCannotReachTheArchiveAcknowledgesNoInput` is the expected failure.

## J2: the store is rolled back, and the cluster is lost before it uploads again

- **How it shows:** the restore takes its cut for complete, and resumes calls with archived intents. Resent events repeat those of the rolled-back interval under new ids.
- **Proof:** a store that is rolled back to time t has the same bytes as one whose cluster was lost at t. The restore reads nothing else. In the second case it must resume those calls without an operator, so it does in the first.
- **Ideas:** call records are in the same store, and are rolled back with it. They only help if the log is lost without them. Suspending calls whenever the archive's end is long ago uses the restoring machine's clock, misses every short rollback, and suspends the ordinary restore that starts an hour after the loss. The cluster's own disks would be a witness, but the restore is for their loss. A second store is a witness only if no call leaves without both.
- **Test:** `ArchiveRestoreTest.resentEventPlacesOneHoldAfterARollbackOfTheStore` is the expected failure.
