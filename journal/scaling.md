# Scaling to 60 nodes

## Problem

Sixty two-core nodes carried 617,000 events/s, only 7% more than 21 nodes. That was one generator with
a closed loop, so the first step was a load that could show the nodes' limit. All figures here are from
virtual machines (AMD EPYC, family 26) with TLS, a round trip of 2 to 3 ms, and network tunnels that run
on the nodes' own cores.

## Several generators

Each generator has the keys of some partitions, and its own output and mock service. It can therefore
verify its keys and time its emits alone, with no shared clock and no shared call log. Sharing one
subscription was rejected for those two reasons. The generators meet through a key in the cluster under
test, which needed no second listener or credentials. Rates are open loop: closed loops per generator
shift load away from slow nodes, and reported 2,090,000/s on a cluster whose backlog grew at 1,800,000.

## The profile

Three nodes at 30,000 events/s each, before any change. The handler had 8% of the JVM's samples. System
calls had 47%, and the kernel's context switch alone 27%; the tunnel and other kernel work took another
third of the machine. At 2,500 events/s a node was still 67% busy. Every round of every partition
became an entry at once, with two frames, three fsyncs and two acknowledgements of its own, and the
threads that do that I/O sleep so often that the OS prefers them to the workers. "Batches grow with
load" was true only once the workers starved.

## What was tried

The first comparison gave each variant its own three machines, and was useless: hosts differ more than
the variants. After that, one build switched between the variants every 15 s of the wall clock, on the
same warm nodes. Cells are the nodes' CPU, and call-free p50/p99 in ms, from 9 s on each of three
clusters.

| variant | 2,500 events/s per node | 25,000 events/s per node |
| --- | --- | --- |
| Before | 65% 7/18, 65% 7/20, 61% 10/31 | 77% 12/137, 88% 37/741, 83% 19/306 |
| A: one batch of proposals in flight per node | 60% 8/16, 59% 7/19, 60% 15/44 | 79% 19/93, 81% 27/205, 77% 21/280 |
| B: A, and followers apply once per tick | 58% 7/16, 57% 6/13, 57% 13/36 | 73% 16/56, 78% 25/80, 74% 20/98 |
| C: B, and consumers fetch every 10 ms | 57% 7/16, 53% 7/17, 57% 12/37 | 70% 15/36, 76% 21/68, 74% 16/104 |
| C with a batch every 5 ms | 37% 9/21, 38% 9/24, 49% 15/36 | 67% 19/41, 74% 23/72, 62% 18/49 |
| C with a batch every 10 ms, and fetches every 20 | 29% 15/25, 27% 15/24, 34% 16/33 | 55% 22/45, 65% 29/304, 54% 19/42 |
| C, and the event loop runs once per ms | 36% 15/26, 32% 14/25, 38% 17/33 | 63% 27/84, 64% 27/53, 59% 23/293 |
| No batches; the rest of C, and the loop runs every 2 ms | 26% 21/34, 25% 21/33, 32% 24/38 | 60% 29/50, 65% 32/59, 59% 28/53 |

Pacing the whole loop saves as much as pacing proposals, but an event passes the loop six times and is
proposed once. Paced fetches save about 2 points and delay every emit, so they were dropped. A fixed
interval would tax fast networks, so the interval is a multiple of the last batch's commit time, up to
10 ms. Applying once per tick had shown no gain on one machine; here a wake-up costs far more.

The same method on 60 nodes, with one 9 s sample per cell, so the p99 is mostly the hosts' noise:

| interval ÷ commit time | followers per tick | producer's linger | 150,000/s | 1,400,000/s |
| --- | --- | --- | --- | --- |
| none | no | none | 60% 10.0/40 | 79% 26.5/238 |
| none | yes | none | 58% 9.6/50 | 78% 25.3/165 |
| none | yes | 3 ms | 67% 8.8/40 | 83% 22.8/296 |
| 1 | yes | none | 55% 10.8/47 | 71% 23.3/116 |
| 1 | yes | 3 ms | 59% 9.3/46 | 78% 24.0/567 |
| 1 | yes | 6 ms | 55% 9.7/25 | 72% 18.4/136 |
| 1.5 | yes | none | 48% 12.4/54 | 65% 22.3/76 |
| 1.5 | yes | 3 ms | 54% 9.6/30 | 69% 18.1/119 |

Without a linger, a small batch waits for the answer to the previous one, and then often misses the
node's next batch. We chose 1.5 with a linger of 5 ms. Also tried, on separate machines and so without
a usable result: one partition per node, and one worker thread.

On one machine (the reference set-up, while other work saturated the remaining cores), three alternating
pairs of 9 s runs show the price of all three changes together:

| | before | after |
| --- | --- | --- |
| Saturation, thousands of events/s | 575, 529, 465 | 543, 516, 477 |
| Commit p50 at 150,000/s, ms | 3.5, 4.9, 5.7 | 7.2, 6.2, 6.4 |
| Call-free p99 at 150,000/s, ms | 14, 68, 29 | 19, 20, 18 |
| CPU per event at 150,000/s, µs | 31.3, 32.7, 33.8 | 28.4, 30.1, 31.2 |
| Commit p50 at 1,000/s, ms | 1.6, 1.4, 1.7 | 1.5, 1.5, 1.4 |

## Slow machines

Near saturation on 60 nodes, workers have 62% of the JVM's samples, handlers 25% and system calls 15%.
The limit is the slowest machine: the median node is about 72% busy when the first backlog grows, and
the nodes that saturate are those that wait for their host. With leaders
[balanced by latency](placement.md#slow-nodes), 60 nodes held 1,680,000 events/s twice, with the median
node 80% busy; before, they held 1,500,000 and not 1,700,000. The machines, the generators and the engine
also differed, so that is not the balancer's gain by itself, which we did not isolate. Twenty nodes failed at
500,000 with its first version, and held 560,000 with the second. It made 98 transfers in five minutes on 60
nodes. What remains is that a copyset cannot shed load, and that hosts change within its 24 s window.

## Latency at 150,000 events/s

The call-free p99 at 150,000/s was 27 ms on warm nodes. On the same machines an earlier run, with one
node dead, gave 30 ms; before the linger it was 32 ms. Runs differ by more than these changes.

We then switched between eleven variants every second, on three clusters of six nodes with 2,500 events/s
each. Cells are call-free p50/p99 in ms, from eight slices.

| interval ÷ commit time | longest interval | linger | A | B | C |
| --- | --- | --- | --- | --- | --- |
| 1.5 | 10 ms | 5 ms | 10.5/22.2 | 10.6/31.9 | 10.5/22.2 |
| 1 | 10 ms | 5 ms | 9.5/20.6 | 9.9/28.2 | 9.7/23.4 |
| **1.5** | **5 ms** | **5 ms** | 10.3/19.0 | 10.8/28.6 | 10.4/20.1 |
| 1 | 3 ms | 5 ms | 9.5/20.9 | 10.1/26.6 | 9.4/20.3 |
| 1.5 | 10 ms | 3 ms | 9.5/21.7 | 11.0/39.5 | 9.4/21.4 |
| 1 | 5 ms | 3 ms | 8.9/21.5 | 9.8/31.6 | 8.5/19.9 |
| 1 | 5 ms | 5 ms, even with nothing in flight | 10.0/21.8 | 10.4/28.9 | 9.6/20.4 |
| 1 | 3 ms | 4 ms, likewise | 9.2/20.9 | 9.8/28.0 | 9.0/21.0 |
| 1 | 3 ms | 7 ms, likewise | 10.6/23.3 | 11.3/26.3 | 10.8/21.3 |
| 1.5, one worker awake | 10 ms | 5 ms | 10.6/21.3 | 11.5/29.0 | 10.6/22.8 |
| 1, one worker awake | 5 ms | 5 ms | 9.8/25.5 | 10.3/25.9 | 9.8/21.6 |

The limit of 5 ms applies after batches below 16 KiB, so a loaded node keeps its cheaper 10 ms. The gain
of 2 to 3 ms is near the noise, and machines matter far more. A fourth cluster had 26/83, because its
generator waited 58% of the time for its host. One generator for 30 nodes gave 20/47, and no variant
changed that much. On 60 nodes the p99 was then 31 ms, worse than the 27 before, on other machines, of which
nine waited 10% of the time or more. Young collections pause for 12 to 24 ms every six seconds, which is
too rare to set the p99.

## Growth

The first run from 60 to 75 nodes had a p99 of 1,318 ms in its worst 10 s. The new nodes were 87 to 95%
busy: each led three partitions within eight seconds of its first move, with cold handlers, while it
replayed the next partitions' logs. Spacing the first five moves by 10 s, and moving the busiest
partitions last, gave 155 ms; the moves take 52 s instead of about 25. The two were not measured apart.
The logs showed two more causes. A move's old leader hands over to the first new replica that is in sync,
and that one again to the preferred leader. The leader balancer also acts on the half-filled nodes, and
changed 18 preferred leaders in those 52 s. Both runs moved logs that were never truncated.

A third was that three learners fetched the whole log at full speed. We throttled that, removed the
second handover, and made the new nodes take turns as leaders, without the balancer. These were measured
only together, in growth from six to nine nodes, on two clusters per variant:

| variant | worst 10 s p99, ms |
| --- | --- |
| Before | 329, 120 |
| **After** | 44, 54 |
| After, with 60 warm-up passes instead of 8 | 48, 52 |
| After, with compiler threads at nice 10 | 44, 49 |
| After, with a retention of 256 MiB; snapshots are not throttled further | 99, 74 |

From 60 to 75 nodes it was 55 and 67 ms, and the moves take 95 s instead of 52. In the first of those runs
the hub's partition was still moving after 80 s, so the planner now avoids hot partitions. Single events
still take up to 1.7 s. We suspect each new node's first run of the user's handler, and did not trace it.

## The fault run

The history checker holds every input in one process, so it runs at 10,000 events/s beside the
benchmark's 150,000, whose keys are verified by checksum. The first attempt ended with a `PROGRESS`
violation that was the harness's: the benchmark had crashed while exchanging histograms that exceeded the
size of an event, and the checker waited for its 11 unacknowledged emits. The checker was not changed.
Failover took at most 654 ms in that run. In the second, a node that had returned with an empty disk was
followed by stalls of up to 2.7 s in the partition of the busiest hub, whose preferred leader it is. The
cause was [cold code](handover.md#a-hot-partition-on-a-restarted-node). In the third, the checker started 26 s
later than planned, so its timers fell due during the recovery instead of the outage. That history had no
violation, and the outage was repeated in a run of its own.

## Journals in moves

A snapshot holds rows, and a key's journal is the log before it. Giving the new replica a Raft log that
starts before its snapshot would break the rule that a log reaches its commit index, unless the entries
were first held in memory. They go into a second, fully released log in the same store instead, so Raft
is unchanged and retention needs no new code. They are sent before the rows, which costs a move up to
17 s per replica at the default retention. Sending them afterwards would restore redundancy sooner, but
nothing would then stop the last old replica from leaving first. Snapshots that are not part of a move
carry no journal, because there a replica's vote matters more.
