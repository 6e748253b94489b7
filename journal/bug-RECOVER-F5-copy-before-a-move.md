# RECOVER-F5: a restore deleted the last copies of partitions that had moved

- **Found by** the independent recovery tester. Nodes 4 to 6 were backed up and drained to 7 to 9, which then lost their disks. The restored nodes deleted six partitions within a second, and `status` asked to start running nodes.
- **Cause:** a node deleted every replica that a later placement did not assign to it, without evidence that the data existed elsewhere. The message came from empty replicas, which poll the group's founders.
- **Fix:** a restored replica, trusted or not, becomes a `RetainedCopy`: closed, but on disk. It queries the current replicas, outside Raft so that its term does not spread. An intact log that is as new lets it be deleted. If all replicas have lost data and are older, a trusted copy adds its former members to the placement as leaving replicas, with a version that spreads like a [merge](bug-CORE-F8-placement-histories.md). The first election picks the newest copy, and the move to the new nodes repeats. `status` no longer names former replicas as silent.
- **Rejected:** an exit with status 70 would also stop a restored node beside a healthy partition. A decision by the controller needs a control group, which may be among the lost groups. A copy that adds only itself could win before a newer copy starts.
- **Tests:** `FormerReplicaRestoreTest`.
- **Cost and limits:** the copy takes disk space, and sends two queries a second per replica, while its partition has no intact replica. At format 2 it is deleted as before, because the previous release does not answer. It is also deleted if it starts after a recovery from an older copy has elected a leader among the current replicas, so keep the backup.
