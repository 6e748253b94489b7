# Slow nodes

The code that this entry describes is not on main.

## Problem

A node that is slow, but answers within the election timeout, kept its partitions and set the cluster's
tail. The leader balancer needs 24 s of samples, moves one partition every
10 s, and leaves the node its busiest one.

## Signals

| signal | verdict |
| --- | --- |
| Commit latency | Disappears with the last partition, so the node would take them back and relapse. A hot key has it too |
| The controller's reports | One per second or fewer, and none without a control group |
| **Fsync time, the round trip of pings, and the lateness of ticks** | Chosen for slow machines. None depends on what a node leads |
| The workers' busy time | Needs the number of cores that a node really gets. With fewer partitions than threads, it never reaches 100% |
| **How often input waits, sampled at each tick** | Chosen for saturation. It costs the workers nothing |

Both ends of a bad link see the same round trip. A node therefore takes the lower median over its
peers: only the faulty one has a bad round trip to both.

We expected a starved CPU to show in the round trips. `SlowNodeTest` refuted that for a CPU quota: a node
sends its pings only while it runs, so it measured none of its pauses. With two throttled nodes, the healthy
one even took itself for slow. Hence the lateness of ticks.

Each node decides for itself, from the figures in its peers' pongs. It hands over only if most peers are
three times faster and have capacity, so an overloaded cluster or a shared slow disk moves nothing. It
compares its fourth-longest recent delay with their third-longest. When all slow down together, theirs
rises first.

## Flapping

A node can be slow only while it leads. The time for which it must have been fit is 10 s at first, and
four times longer after each relapse within a minute, up to 10 minutes.

Two nodes may be unable to carry the third one's load, which is worse than a slow disk. If they are
saturated for 5 s, the slow node leads again.

## Saturation

A node with half the CPU that it needs answers pings quickly, because the kernel prefers threads that
sleep. Its input queues. `LoadShedder` then gives away one partition every 0.75 s. The last one stays,
because one saturated partition cannot be told from a hot key.

The first version gave to any follower that had had spare capacity for a second, and took a partition back
only once it had spare capacity itself. On three 4-core machines near their limit, two nodes gave the third
five partitions within 1.5 s. It stayed overloaded for three minutes, and the p99 rose from 70 ms to 17 s.
After a restart, both survivors gave the cold node six partitions within a second, with a p99 of 4 s.
Now all peers must have had spare capacity for 3 s, so only one node sheds at a time, and partitions return
as soon as a peer is saturated or more loaded.

## Measurements

One run of `bin/chaos slow-node --seed 1 --rate 5000` at `9580d150`, on 18 cores shared with other work. No fault
caused more than one election per partition.

| fault | time until every p99 of 0.5 s was below 100 ms |
| --- | --- |
| Slow disk | 0: the followers' fsyncs commit. The node handed over after 1.2 s |
| Lossy links | 2.0 s |
| Narrow links | 1.5 s, by an election: no node had called itself slow |
| CPU quota | 1.5 s |
| One contended core | 3.5 s |

In simulator seed 30000763, two nodes with ordinary jitter of just over 40 ms called themselves slow, beside three peers
that had only just received their first replicas. A peer's reports now count after 3 s.
