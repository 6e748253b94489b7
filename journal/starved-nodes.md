# Starved nodes

This continues [slow nodes](slow-nodes.md), which handled one slow node among healthy peers. On [twelve machines](million-events.md#twelve-nodes), a starved
node beside a dead one had a p99 of 200 s, and two starved nodes of one copyset kept a backlog for minutes.

## Reproduction

`bin/bench --workload fleet --rate 10000 --keys 50000` with three nodes, on one, one and two cores of a machine whose other cores were busy. A script started
12 busy loops on a node's core, gave it a cgroup quota, or stopped it, for 40 s. Each cell is one verified run.

| fault | `bbfde055`: longest input; latest timer | afterwards | the backlog ended after |
| --- | --- | --- | --- |
| Busy loops beside one node, and another is stopped | 47.6 s; 40.1 s | 3.7 s; 3.2 s | 6 s |
| Busy loops beside two nodes | 42.7 s; 35.1 s | 3.0 s; 2.5 s | 4 s |
| The same, while builds take most of the third node's idle time; three runs | not run | 15.3, 24.5 and 30.9 s; 11.0, 19.4 and 26.3 s | the fault |
| Two quotas of 0.2 cores, with the C1 compiler only | not run | 6.7 s; 5.3 s | 12 s |
| Two quotas of 0.25 cores, six nodes, 16,000 events/s, C1 only | not run | 1.4 s; 1.9 s | 6 s |
| Two quotas of 0.12 cores, while C2 still compiles | 48.5 s; 44.4 s | 40.1 s for inputs | the fault |

In the first two rows, the old backlog grew until the fault ended. In the third, all three nodes were starved, which [is open](#not-done).
In its first run, both nodes had handed everything over within 6 s, and the longest latency was under 0.4 s for 14 s; [they then took partitions back](#what-went-wrong-on-the-way). In the last, no majority can store the log, so the cluster lacks the capacity.
The rows' "afterwards" are from different steps of this work.

## Causes and decisions

| cause | decision |
| --- | --- |
| A node acted only if *most* peers were faster. One of two is not most | Peers that are silent or decline partitions do not count. Fewer than a majority need 40% idle time to be given everything |
| The healthy peer looked overloaded and slow itself, since its commits and pings wait for the starved ones | A node without CPU time judges peers by their idle time. Links to a starved peer are no evidence of delay |
| Only a hypervisor's stolen time counted as starvation | So does other processes' user time on CPUs without idle time, and a late event loop. Niced processes and kernel threads do not: on the sixty machines, tunnels and kernel workers took a quarter of a core |
| Under a CPU limit, `/proc/stat` shows the host's idle time | It is capped by the JDK's process load, which is relative to the quota. That read 1.0 under a quota of 0.5, and takes 1 ms |
| A hold ended for all partitions at once, because a slow follower stays in sync and the ramp counted from there | The ramp starts when the node stops declining. For a minute, or while it alone is starved, it declines again whenever it does not keep up |
| No transfer helps if the one healthy replica is saturated | `StarvedReplicaPlanner` replaces one replica, and makes the new one the leader |

**Why one replica.** `CopysetBalancer` moves whole partitions after a minute of samples, and only if all three nodes lead and are slow. A third of the copying
suffices: the new leader and the healthy node form a majority. The planner needs a node that calls itself slow, so an even or merely skewed load moves nothing. It stays within the
bounds of `ReplicaPlanner`, which gives the slow node no replica back, so the two do not undo each other. The node's state travels as a wait reason, so no format changes, and `status` shows it.

**The moves have run only in the simulator** (`StarvedCopysetTest`). On five cores, the generator saturated before the one healthy node did.

## What went wrong on the way

- **The relaxed rules caused cascades.** In a rebuild near saturation, two nodes took the delays of their own copies for narrow links, and gave everything to the third. They then idled
  through holds of 40 s while it was saturated, and a timer was 17.9 s late. Hence the 40%, a limit of 500 ms during copies, and the end of a hold without a cause after 1.5 s of
  saturated peers. See [J29](bugs/J29-J15-J13-near-saturation.md).
- **A healthy node held itself as saturated for 29 s**, because its input waited for starved followers, and so refused their partitions. That hold now ends when all its peers are starved, and lasts only while a peer has idle time.
- **Starved nodes took their partitions back from a peer that was only briefly overloaded.** It counted as starved too, so nothing paused the return, and timers were 11 s late.
  A starved node that does not keep up now takes no further partition, whatever its peers report. The simulator shows that; the third row's last run, which had it, was no better.
- **A second hold ended for all partitions at once.** In `slow-node`, a throttled node got its four back within 0.12 s, a minute after the fault. That is the time for which `QueueingLimit` avoids a peer, which now ends in the ramp too.
- **A peer without power looked idle** for the 2 s in which its link stays up. Reports expire after 750 ms.
- **The controller saw no saturation.** We blamed large batches, and built a measure of queues without a commit. The cause was that credit holds the latency at 90 ms, just below our threshold of 100,
  and that fewer than 100 runs reported no latency. The measure was deleted.

## Not done

- A slow follower could stop applying entries, and spend its quota on the log. At 0.2 cores, the workers took 0.05 of the 0.17 that it used, so that would lower the limit by under a third.
- A node under a quota is fast while it only follows, so it gets a partition back after 10 s, then 40 s and so on. Each attempt made timers up to 1.6 s late.
- If all three nodes of a copyset are starved, none calls itself slow, and only `CopysetBalancer` acts, after a minute. A report says whether a node is starved, but not by how much, so a node that
  loses a quarter of its time gets nothing from one that loses four fifths. `StarvedCopysetTest.backlogOfThreeStarvedNodesEndsWithinThirtySeconds` is the expected failure.
- [On separate machines](starved-machines.md), a node with 0.1 cores beside a dead one still stopped its partitions (J10). That has no test: every commit and every move needs that node, so there is no better result to assert.
