# MOVES-F4: a node that had been slow once blocked a rebuild for five minutes

**Found by** the short `rebalance` scenario in CI. Of five nodes, one was drained, which took 40 s on a slow disk, and then one was
killed. Its replicas were not rebuilt in the next 113 s, although the last 90 s had almost no load.

**Cause.** The logs of that run were cut off. Four runs on a fast disk passed. With a preloaded library that limited three concurrent runs to
1,000 to 2,900 fsyncs a second in all, 2 of 14 failed in the same way, and only those two logged a slow receiver.
After 30 s, `SlowReceivers` left a receiver of the drain, and the planner treated it like a full disk for five minutes. Only being in sync as a
receiver ended that earlier, and the node received nothing. After the kill, it was the only node without those partitions.

**Fix.** Slowness is a preference (`AvoidedNodes`): a replica of a dead or draining node goes to a slow node if no other can take it.

**Failed attempt.** That alone let moves abandon three receivers instead of two when all nodes are slow, because another move's timeout
redirected them. The limit of two now applies to the redirection itself.

**Test.** `ControllerTest.formerlySlowReceiverGetsTheReplicasThatFitOnNoOtherNode`. A failed scenario now prints the groups, the
wait reasons and the nodes' last warnings first.
