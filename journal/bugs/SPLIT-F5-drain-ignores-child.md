# SPLIT-F5: `node drain` ignored the child of an unfinished split

**Found by** the model tester of splits, moves and drains.

**Symptom.** Three nodes were reported as drained while they held a pending child. The parent then gave it half of its keys, and 19 of 40 keys had no replica once those nodes stopped.

**Cause.** The command and `status` counted replicas in the clients' placement, which omits pending children so that no request is routed to one. The controller also accepted a split of a parent
on a draining node, and planned no move for that child.

**Fix.** `ClusterAdmin.getStatus` fetches the full placement from the node with the newest version (`GetFullPlacement`), so replica counts, moves and under-replication include pending children.
`ClusterStatus.isDrained` decides from that one placement, and only if the controller has answered. If no node supports the request, the drain waits for the end of all reported splits.
A split is refused while its parent has a replica on a draining or dead node. A drain that starts later plans the child's move with all others.

An erasure had the same gap: it did not reach a child whose copy waited for a replica. After a quarter of `erasure.deadline` the copy now starts again, and the child's running replicas delete its rows.
The parent likewise kept a finished copy's last batch until every replica of the child had it, and now drops it after that time. A recovery from the one replica that lacks it then needs a backup of the child.

**Rejected.**

- The leaders' reports name pending children, but not their replicas, and miss a child without a leader.
- Fetching only the pending children is cheaper. But a child that becomes active between two reads would be in neither.
- Showing the child's nodes as leaving replicas of the parent would also protect the earlier command line. Clients would route to those nodes, and `status` would show a move that does not exist.

**Cost.** `getStatus` takes a second round trip. The `node drain` of `103c1311` still ignores pending children; `node remove` is checked by the controller in both releases.

**Tests.** `PendingChildTest` and `DrainStatusTest`.
