# RACES-F6: a drain blocks the repair of a dead node

**Found by** the independent audit of races: node 2 died while node 1 was drained to node 4, and 10 of 12 partitions
kept two live replicas.

**Cause.** The first moves had the dead node in their targets, so they never ended, and held the spare node's two
slots. The planner also gave the spare node to the draining replica instead of the dead one.

**Fix.** `ReplicaPlanner` replaces dead replicas first. Without a spare node, a running move keeps its live leaving
replica in place of the dead one, and so ends.

**Test.** `ClusterMembershipTest.replicasOfANodeThatDiesDuringADrainAreRebuilt`.

**Cost.** The drain waits until the dead node returns or another is added.
