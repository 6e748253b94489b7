# One online recovery, and starts that check the archive

## Problem

A lost majority took up to three commands on stopped nodes, in an order that depended on the case. A stopped node knows nothing of the others, so
the decision was left to a special first election: a poll of all voters, a filtered membership, marks in the hard state, and three guards
against overwriting a newer log. Eleven known bugs were holes in that: K5, CLUSTER-F3, CLUSTER-F9, N11, MIRROR-F2, RUNBOOK-F1, ELECT-F3,
IDENTITY-F2, RECOVER-F8, RETRY-F2 and DELTA-F3. [Restored copies](restored-copies.md) has the earlier design. Unless a result is given, the options below were
compared by reasoning.

## Where the decision is made

| option | verdict |
| --- | --- |
| Keep the first election, and start it by a request | The plan could not be shown, since the election chooses later. All guards stay |
| The command polls each node, freezes them, and commits | Two phases need stored state on every node, and a way to abort. The command must reach every client address |
| **A node polls its peers, and issues one placement** | Chosen. The placement is the commit record, and spreads as before. There is nothing to abort |

The placement names each recovered group's source and its last entry. The source appends a membership entry that makes it the only voter, and the
group regrows like in any move. Raft has no special election any more. A replica drops messages with a higher recovery id than its own, so only a
placement can move it into a recovery, and it then compares its log with the listed entries first. That closes MIRROR-F2 and N11: no leader's message can
end or bypass anything.

Without a freeze, the source's log can grow between the poll and the placement. It then continues with more than the plan promised, which is harmless.
The plan's id covers the last entries of the copies, so a request applies only what was shown. It first covered each source's last change. But where the log no longer holds that
entry, its start stands in, and a truncation between the two polls then refused an unchanged plan, in 2 of 1,200 simulated runs (`RecoveryPlannerTest`).

**A backup of the source must not start the recovery again.** Restored later, it would meet the same placement with the same log, and lead a second time in
the same terms. So the placement names the polled process, by its random boot id. The price is that a source which restarts at the wrong moment
needs the command again.

**Two coordinators must not apply at once.** We had thought that this needs two operators. Seed 15 of the simulation showed the client itself repeating its request on
a second node after a connection reset. Both polls ended together, in timelines with one recovery id, and a node that met both stopped. Each polled node now grants one applying
coordinator a lock, until the timeline changes or the poll must have ended (`SoleCopyTest.concurrentRequestsStartAtMostOneTimeline`).

## A sole voter

| option | verdict |
| --- | --- |
| All polled copies vote at once | Two old ones could outvote the source, unless they are non-voters, and then there is no quorum |
| All equal copies append the same membership entry | Breaks log matching if one has grown since the poll |
| The source serves alone while the others copy | As before for one survivor, but with three good copies it would acknowledge on one disk |
| **It serves alone only if no learner answers** | Chosen. The recovery takes as long as one copy. Learners of such a group are not throttled |

The gate withholds the clock bounds, without which a leader never starts. The same gate keeps a sole survivor from serving until a second clock agrees, which deleted the
unconfirmed mode of `LeaderClock`. The confirmation is an offset from the monotonic clock, so it ends with the process or a jump.

## Comparing copies

Elections write entries, so a copy can be longer and hold no further event (ELECT-F3). Copies are compared by the last entry that changes a row.
**Wrong guess:** that only the header changes in such entries. A planned transfer also writes and deletes the row of the call handover, and the three tests failed until that was
exempt. **A second one:** the header's key is a prefix of the bundles' keys. The simulator's small states never showed it, and real nodes failed to start.
An ordinary start now reads no entry at all.

A replica that has applied such entries cannot be truncated, so it is replaced. It is closed first, and deleted only once an intact replica of the new recovery has
answered, because the source may lose its disk before then.

## The archive check

| option | verdict |
| --- | --- |
| A new leader checks before it serves | The plan. But an outdated leader has by then written in a higher term, and overwrites the one replica that returns with the missing entries |
| Count the followers that accept its appends as evidence | They may have been truncated by it |
| **Check before the election** | Chosen. A vote of a restarted replica counts only for a candidate that has just matched the archive. The returning replica wins, without an operator |

Every leader is therefore checked, and a follower is current once it has caught up with one. One replica that has run throughout proves nothing: it may have been cut off.

## What stays

- Without an archive, a rollback of all disks equals a power loss ([K5](bugs/K5-undetected-rollback.md)). `mark-restored` is the operator's statement.
- With one, a rollback within the upload's lag is detected only if it has lost a [recorded call](call-records.md).
- A node that no running node knows cannot be polled ([CLUSTER-F3](bugs/CLUSTER-F3-copies-before-a-move.md)). Copies now serve only after the operator's confirmation, and that node's data is kept.
- The operator's clock is no second clock if the command runs on the survivor. The plan prints the time.
- Two recoveries in the same second on disjoint nodes [can still get the same terms](bugs/J17-recoveries-in-one-second.md) if they know different members, or one has none of the first eight. A node that meets both stops, with its data unchanged.

## The loss report

The interval is stored in a row by the first leader, so a restore needs nothing of its own. Lost messages are the gaps that senders' probes have reported, plus
those that they have not yet. The second part compares two partitions under load, so the client reads the senders first and the receivers afterwards.
