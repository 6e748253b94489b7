# Placement and leader balancing

## Problem
Replication is batched per pair of nodes, and a frame costs about the same CPU whatever its size. A node that spreads its traffic over 20 peers sends ten times the frames of one with two. Placement must also spread replicas over zones, and move little data when nodes are added.

## Options
| option | peers per node with 12 replicas | verdict |
| --- | --- | --- |
| Random or rendezvous hashing | up to 24 | Minimal moves, small batches. Any two failures in different zones are likely to stop some partition. |
| Consecutive nodes on a ring (the first version) | 4 | Inserting nodes relieves only their neighbours, unless most partitions shift. |
| Disjoint copysets of three | 2 | Chosen for founding, and as the planner's preference. |

The price is that a failed node's leaders go to two nodes, whose leader load rises by half, and that a hot key's node can shed to those two only.

## Planner
Copysets alone cannot express 61 nodes or a dead one, so the planner is greedy over single replicas. It accepts replica counts within 25% of the average in exchange for fewer peers, and after giving a replica to a new node it moves the partition's other replicas to that node's new peers. From `ReplicaPlannerTest`, with three zones and four partitions per founding node:

| change | replicas moved | most peers of any node |
| --- | --- | --- |
| 60 to 75 nodes, and 801 to 999 | 17 to 20% | 2 |
| 60 to 61 | at most 1/61 | at most 10 |
| 60 to 62 | at most 2/62 | 12 |
| one of 60 dies | its own | at most 5 |
| it returns | the same ones, back | |

The guess for 62 nodes was 10. Nodes should be added a zone's worth at a time.

The plan is computed whole and then started under the limit of two moves per node. Planning only for nodes with free capacity would split a new copyset whenever one of its nodes is busy.

Four partitions per node keep the three-node default at 12. More would balance more finely, but each partition is a separate batch in every producer and log.

## Leaders
Load is handler runs per second, sampled at one run in 32, with a floor of 100 per partition so that idle clusters even out by count. The balancer changes only the preferred leader; Raft's own handover does the rest, once the receiver has been in sync for 3 s.

A transfer needs a load ratio above 1.4, and a difference of 1.9 times the partition's load. With a factor of 1.5, the two nodes that took over from a hot node passed their odd partition between them four times in a simulated hour of ±30% noise. With 1.9 they did not. Runs are a proxy: a partition with slow handlers weighs no more than one with fast ones.

The first version decided on one sample of a moving average of about four seconds, with a ratio of 1.25. Independent noise had been the wrong model: real rates change for tens of seconds at a time, and one three-node run changed 13 preferred leaders in two minutes. A transfer must now be justified by each of seven samples, 10 s apart. An average over that minute was rejected by reasoning, because a short tenfold storm dominates it. Samples are kept per partition, so they stay valid after a transfer and forbid its reversal without a separate cool-down. `ControllerTest` models warm-up, timer storms and a stalling hot key; the first version fails all three. The price is that a hot key's neighbours move after 70 s instead of 10 s, and that shorter simulations no longer reach the balancer.

## Slow nodes
Equal runs do not mean equal saturation. At one rate, twelve two-core nodes were 65 to 91% busy, and a host took up to 47% of a node's time for minutes.

| signal | verdict |
| --- | --- |
| CPU use | Not proportional: 50% at 2,500 events/s, and 85% at 28,000 |
| The workers' busy time | Shows saturation, but not a slow disk. Not built |
| The node's mean commit latency | One slow partition would drive away the others, from node after node. Not built |
| **The median of its partitions' commit latencies** | Chosen |

There is no model of a node's capacity. A transfer discards both nodes' samples, so the next one rests on what the first achieved. The balancer by runs would undo it at once (five partitions against three), so it skips a slow node for five minutes. A node still keeps its busiest partition, which keeps it measured.

The first version ignored windows with fewer than 20 batches. On 20 nodes, one stayed 98% busy for minutes, with a backlog of 19 s, and shed almost nothing. The likely reason is that under overload, producers send few and large batches. The minimum now counts runs.

The step is coarse. With four partitions per node, a receiver's leader load rises by a quarter, and only two nodes can receive. When a whole copyset is saturated, partitions circulate in it up to twice a minute.

Twenty nodes do not divide into three zones. The founding placement's last copyset has five nodes and breaks the zone rule, so the planner moves eleven partitions in the first 40 s, and two nodes end up with 15 replicas.

## Saturated copysets

A slow node gives leadership only to its two peers, so three slow machines stayed the limit of [60 nodes](scaling.md#slow-machines).
`CopysetBalancer` moves one partition at a time to the fastest copyset that has room.

| signal | verdict |
| --- | --- |
| Handler runs | They are equal on slow and fast machines |
| The workers' busy time | The controller does not know the cores, and it misses a saturated event loop or disk |
| Commit latency alone | An idle cluster would move partitions away from its more distant machines |
| **Latency, with half a core of busy time per node** | Chosen. It reuses the comparison that moves leaders |

Replica counts stay within the planner's tolerance of a quarter, so a new controller needs no memory of these moves. That also
limits the gain: a copyset of half the speed remains the first to saturate. Only `ControllerTest` models this; its gain was not measured.
