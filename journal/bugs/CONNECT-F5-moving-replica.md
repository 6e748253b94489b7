# CONNECT-F5: a sink could not start during a reassignment

**Found by** the independent connector audit. Each start exited with "has 2 replicas, fewer than the 3 of topic".

**Cause.** During a move, Kafka lists both the old and the new replica.

**Fix.** For both topics, the replicas that a reassignment removes do not count.

**Test.** `TransactionWriterTest.doesNotCountReplicasThatReassignmentRemoves`.

**Cost and limits.** Two more requests per start. Without the `Describe` permission on the cluster, the old count is used, so that no
existing sink needs a new permission.
