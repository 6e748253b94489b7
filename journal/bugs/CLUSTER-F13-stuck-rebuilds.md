# CLUSTER-F13: replicas were never rebuilt, and `node remove` never returned

Found by the independent cluster audit. The planner chose a node without disk space, or the drain of a dead
node started although too few nodes remained.

**Cause.** Only replication peers knew of a disk shortage, and the count of remaining nodes was skipped for a
dead member. The case of four replicas is HISTORY-F8.

**Fix.** Nodes report shortages to the control group too. The planner avoids them, and redirects a repair
whose receiver runs low. `status` names the shortage. The count applies to a dead member with replicas. A
waiting command fails with the nodes' reasons once nothing could move for 60 s.

**Test.** Four tests in `ClusterOperationsTest`, and `DrainProgressTest`.

**Cost and limits.** A move that only balances waits for its receiver's space, without holding up others.
Redirecting it would loop, since the node has space again once it deletes the copy.
