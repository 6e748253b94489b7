# RECOVER-F5: a restore deleted the last copies of partitions that had moved

- **Found by** the independent recovery audit. Nodes 4 to 6 were backed up and drained to 7 to 9, which then lost their disks. The restored nodes deleted six partitions within a second, and `status` asked to start running nodes.
- **Cause:** a node deleted every replica that a later placement did not assign to it, without evidence that the data existed elsewhere. The message came from empty replicas, which poll the group's founders.
- **Fix:** a restored replica, trusted or not, becomes a `RetainedCopy`: closed, but on disk. It queries the current replicas, outside Raft so that its term does not spread. An intact log that is as new lets it be deleted. If all replicas have lost data and are older, a trusted copy adds its former members to the placement as leaving replicas, with a version that spreads like a [merge](CORE-F8-placement-histories.md). The first election picks the newest copy, and the move to the new nodes repeats. `status` no longer names former replicas as silent.
- **Rejected:** an exit with status 70 would also stop a restored node beside a healthy partition. A decision by the controller needs a control group, which may be among the lost groups. A copy that adds only itself could win before a newer copy starts.
- **Tests:** `FormerReplicaRestoreTest`.
- **Cost and limits:** the copy takes disk space, and sends two queries a second per replica, while its partition has no intact replica.

## The remainder

- **Found by** the first fix's author, and by the independent audit of that fix.
- **Symptoms:** the copy was still deleted at format 2, after a recovery from an older copy, and on an intact node that returned after its replacement. A response from a node that had stopped long ago could start a recovery. A removed node's copy waited without naming the removal.
- **Cause:** a higher recovery id counted as a newer log, although a recovery can start from any older one. Only restored replicas were retained, and only at format 3.
- **Fix:** at both formats, a replica is retained if it has followed no leader since its start, or has missed a recovery. Only an entry with the copy's own recovery id supersedes it, which a second query looks up in the replicas' retained journals. Without one, the copy stays, also if a move adds its node to the group, and the controller treats the node like one with a low disk. Responses expire after 3 s.
- **Rejected:** an exit when a move reaches the copy could stop a whole copyset, long after the recovery. An exported file would need a new import command. A new `Shortage` was written and dropped, because every shortage refuses work.
- **Tests:** `FormerReplicaRestoreTest`, and `StaleCopyTest.formerReplicaKeepsItsCopyAtFormat2` and `formerReplicaThatReturnsKeepsTheLastCopy`.
- **Cost:** a node that returns frees its space about a second later, or during an upgrade once a replica is upgraded. If the journals no longer reach back to the recovery, an older copy is kept too. Its node then takes no replica, not even for a repair, until an operator empties it.
