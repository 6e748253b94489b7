# CLUSTER-F12: two processes kept one node id

Found by the independent cluster tester. After a node had moved, its old process started again. Both ran, and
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
address with older data, or none, exits until the member is dead. A current copy that starts at a former
address, beside the running node, is ignored by the controller but does not exit.
