# CLUSTER-F12: two processes kept one node id

Found by the independent cluster audit. After a node had moved, its old process started again. Both ran, and
one crash then stopped 7 of 12 partitions.

**Cause.** The placement recorded a former address only for a dead member.

**Fix.** It records the last eight of any member, and `NodeIdFence` stops a process at one of them, unless its
own placement already lists the move. The controller accepts a new address only once the current one is
silent. If both report, the newcomer is stopped (`AddressChanges`).

**Other attempts.** Recording the address like a dead node's would disable overrides in the files, and a
cluster that moves back as a whole could not connect. Former addresses therefore have a prefix, which earlier
releases ignore. Stopping every empty founder at a new address would block a restore onto new machines.

**Test.** `ClusterOperationsTest.formerProcessOfAMovedNodeDoesNotShareItsId` and
`copyOfARunningNodeDoesNotTakeItsId`.

**Cost and limits.** A change of address waits up to three report intervals. A node that returns to a former
address with older data, or none, exits until the member is dead.

**A current copy at a former address** at first did not exit, because its placement already listed that address.
In the test, it displaced the running node's reports after 15 s, took the id, and stopped that node. The controller
now records the address once more, and the fence compares the counts
(`ClusterOperationsTest.copyOfARunningNodeStopsAtAFormerAddress`). That takes a few reports. If the running node
loses three in a row meanwhile, it is the one that exits, with its data intact.
