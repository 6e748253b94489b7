# RUNBOOK-F1: a procedure left the control group without a leader

- **Found by** the independent audit of the runbook. After the third row of "Two histories", the partitions served, but the control group had no
  leader. The advice of `status`, `force-recover` on one of its nodes, also recovered the partitions again, and 370 effects were missing.
- **Cause:** the row can empty every replica of the control group, and the node with the copy has deleted its own as superseded. `WaitReasons` gave
  the control group the advice for partitions, although `force-recover` cannot be limited to one group and polls no lost node.
- **Fix:** "A control group without data" in `docs/cluster.md`. `trust-data-directory` on all of the group's nodes lets their empty replicas vote.
  The partitions on those nodes hold a first election too, but it polls every replica, so the newest log continues. The placement comes from the
  nodes' own copies. If only the control group has such a wait reason, it names that section instead of `force-recover`.
- **Test:** `EmptyControlGroupTest`. The steps also ran on four real nodes under load, one of them stopped 3 s early: all moves ended, and no effect was lost or repeated.
- **Cost:** a restart of the group's nodes, and the consequences of a recovery for their partitions' calls and clients.
- **Open:** an empty log's voters are the group's founders. If none is still a replica, no replica campaigns. An expected failure shows it. A restore from
  the node's backup avoids that state, because the backup has a control group.
- **Not tried:** making the placement's replicas the voters in `RaftContext.excludeMissingMembers`. Unless limited to the control group, it would let empty
  replicas of a partition serve before a retained copy rejoins. No independent test of a change to elections was possible any more.
- **Wrong guess:** the test first used `SimulatedCluster.findLeader`, which never reports the control group's leader.

**Since [the online recovery](../recovery.md):** Every recovery founds the control group again, on any node (`EmptyControlGroupTest`).
