# OPS-F3: an old node stopped every node of a restored cluster

- **Found by** a model tester, on real nodes.
- **How it showed:** four founders were restored onto three nodes. When old node 4 started, the three exited with "two clusters have cluster.id".
- **Cause:** different founders counted as a separate founding, although a restore may choose any.
- **Fix:** `FoundingQuorum.areFoundedSeparately` lets a restore supersede every earlier timeline. A later timeline alone does not: a recovery of a separately founded cluster leaves groups unrecovered, whose logs Raft would mix. The test then showed a second fault: the old node failed on its link to a member that the restored placement lacks. `HostContext` now keeps the addresses of former members.
- **Cost:** a node of a separately founded cluster that meets a later restore with its id keeps its data as a copy, instead of exiting.
- **Test:** `SupersededNodeTest.nodeOfAClusterWithOtherFoundersStopsNoRestoredNode`.
