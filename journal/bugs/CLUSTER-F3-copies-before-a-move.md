# CLUSTER-F3: copies from before a move overwrote the newest replica

- **Found by** the independent cluster audit. Nodes 1 to 3 were restored from before node 4 joined. 312 of 468 events on intact node 4 were lost, and 79 of 312 if all four started together.
- **Cause:** the first election polled only the voters in the copy's log, and took half a second. The winner then added node 4 as a learner, and truncated its log.
- **Fix:** the first election also polls the placement's replicas, and waits 3 s, in which the node exchanges placements with all members. So node 4 leads if it, or any node that knows of it, runs. If it starts later, the placement shows a recovery from an earlier generation ([CORE-F8](CORE-F8-placement-histories.md)), and node 4 stops with its data unchanged. A repeated restore then continues from it. As a second guard, which also works at format 2, a follower refuses to replace entries with the first one of a recovery.
- **What cannot be fixed:** while node 4 and every node that knows it are down, nodes 1 to 3 have the same disks and get the same messages as in a cluster that never had a node 4. There the documents promise that they serve. No algorithm can serve in one run and wait in the other. Once both histories have acknowledged events, only an operator can choose. The audit's script expects node 4's events after the copies have served for 25 s, so it still reports the stop.
- **Tests:** `StaleCopyTest.newReplicaThatStartsWithTheCopiesLeads` and `newReplicaThatStartsAfterTheCopiesStopsAndKeepsItsEvents`. `copiesFromBeforeAMoveWaitForTheNewReplica` is the expected failure for the rest.
- **Cost:** every recovery takes 3 s longer, and waits for joining replicas too.

**Since [the online recovery](../recovery.md):** Copies serve only after a recovery that has polled every known member, and a replica that it missed is kept (`StaleCopyTest`).
