# J36, the rest: a replica that lags for good blocked a drain and a split

**Found by** a model's review of [the pacing of handovers](../handover.md), which left two expected failures. A drain to a node with checkpoints three times slower
than its saturated leader's never ended, and a partition with such a replica could not be split.

**Cause.** *In sync* requires that a replica also applies its entries within 0.5 s. Neither operation needs that for its safety: a voter protects
the data by storing the log, and a split's copy waits for the logs of the child's voters. Both waited for it without a bound.

**Fix.**

- The receiver of a draining node's replica stops reporting its backlog after 10 s, until the old voter is removed (`DrainReceiver`). If the cluster
  has another node, it waits a minute, in which the controller prefers that one. A low or stalled disk is still reported.
- A split starts if the replicas that are not in sync are a minority, have been so for 15 s, and their nodes report no reason to wait.

**Rejected.** Pacing the clients for longer ends the lag only until the move is done, and breaks the bound of 90% goodput. Letting the *draining* voter report a
lag would remove it beside a low disk too, which was [MOVES-F1](MOVES-F1-demoted-survivor.md).

**Cost.** The group then has a voter that cannot take over quickly. If that is the preferred leader of the move, it leads for half a second and hands over.
A move for balance to such a node still waits, since it is optional.

**Tests.** `SaturatedHandoverTest.moveOfASaturatedPartitionToATargetWithSlowCheckpointsEnds` and `splitOfASaturatedPartitionStartsAlthoughAReplicaLags`.
