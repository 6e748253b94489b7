# Slow nodes

[What is on main](#what-is-on-main) comes last. The sections before it describe an earlier prototype, whose commits are gone.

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

## What is on main

`SlowNodeDetector` keeps the prototype's three signals, its comparison with most peers, and its growing hold. These parts differ.

**A narrow link or a large transfer.** Both queue the pings. The first must end the leadership, and the second must not, because a
successor would be as slow and an at-most-once call would end as unknown. `LinkMeter` therefore also measures what a link delivers
while it queues. The link is narrow if that is below three quarters of what it, or a peer's link, has delivered without a delay.
The receiver is told too, because a narrow inbound link delays the followers' acknowledgements, and not the node's own pings.

**No follower is in sync.** A leader with narrow links or a late event loop sees all its followers lag, so it has nobody to hand over to.

| option | result in `SlowNodeTest` |
| --- | --- |
| Step down, and campaign 400 ms later than the others | It won again, since its log is the longest and its pre-vote waits right behind its last heartbeat. Inputs took 8.6 s |
| **Step down, do not campaign, and have the peers discard its queued appends** | Chosen. The elections do not wait until the queue is empty |

**Saturation.** On three machines of 8 cores, a host withheld half of one node's CPU time. Its event loop was punctual, and its
partitions had a p99 of 14 to 47 s beside peers with idle cores. The prototype compared only whether input waits. A closed loop at
full speed always queues at one node, so that would move partitions in every saturated cluster. A peer must now also have
20% more idle CPU time, by `/proc/stat`. Nodes that share their cores see the same figure, and so never shed. The
JDK's load figure counts stolen time as idle, which is the case that matters.

The same run showed that a leader with a stalled disk gave all nine partitions to one peer. The followers now take turns.

**Wrong guesses.** We timed only completed fsyncs, so that one stall would not start a hold. A disk with too little throughput
then gave samples of 0.4, 0.8, 1.8, 4.4 and 10 s, too rarely to fill the window. The age of the open one now counts
while the log makes any progress. And a saturated node commits in bursts, so periods without a commit first counted as undelayed.

## Measurements of that design

One run of `bin/chaos slow-node --seed 3402` at 50,000 events/s, on 16 cores of a busy machine, before the fixes below:

| fault | the node called itself slow after, s | last second with a p99 over 100 ms | most elections of a partition |
| --- | --- | --- | --- |
| Slow disk | 1.2 | none | 1 |
| Narrow links | 1.5 | **the 20th.** The backlog was gone after 2.4 s. The last seconds had latencies of up to 150 ms, which we did not trace | 1 |
| CPU quota | 1.3 | the 2nd | **11** |
| One core, without competitors | never | none | 3, left over from the quota |

- **The flapping.** A leader avoided a slow follower only if the other one was fit. The node with the earlier narrow links had blamed that one for
  its own queue, and so returned partitions every 3 s. A slow node's refusal is now unconditional, and it blames no peer.
- **A disk's limit was 40 ms at first.** Simulator seed 88 reached it with ordinary jitter. The followers' syncs commit anyway, so it is now 100 ms.
- **The last partition.** On three machines, shedding took under a second each time. But a node whose host withheld 5.5 of 8 cores kept its
  last partition, which had a p99 of 27 s. A hot key causes no stolen time, so that partition now moves too.

After those fixes, seed 3405 recovered from the slow disk, the narrow links and the quota within 2, 3 and 1 s, with one election per partition. It still **failed twice**:

- On a contended core, the node kept up, with latencies of 80 to 200 ms. That is below every threshold, so it kept its partitions, and the last bad second was the 10th.
- All three heaps grew by about 335 MiB, against the limit of 323. The shorter first run had 297. We did not trace it.
