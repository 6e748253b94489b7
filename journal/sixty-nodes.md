# Sixty nodes after the work on packets and rounds

## Question

Does `fleet` with 4 million keys at 150,000 events/s on 60 two-core nodes with TLS now stay under 50% busy, with a commit p99 of 100 ms in the
median 10 s window? What takes the remaining time? [The earlier run](million-events.md#sixty-nodes) was 67% busy, with a p99 of 0.2 to 8 s.

One machine cannot answer that. Its loopback interface makes a packet far cheaper than a network does, and 32 cores hold neither 60 nodes nor
the tail of 20 copysets. The released `103c1311` runs on the same machines, because the hosts differ between clusters.

Decided before the first run: each run has two consecutive phases at the full rate, each of 15 s and then 150 s. The first is the JIT compiler's
warm-up, and the second counts. *Busy* is computing and sending, as before, without the time that the hosts withhold.

## Answer

**Both requirements are met, without the archive:** 43 to 46% busy, and a p99 of 73 to 81 ms in the median window. Every measured window was under 100 ms.
`103c1311` had 74% and 135 ms. **The goal of 35% is missed.** The hosts, which count their own work for a machine too, saw 61 to 67%.

The earlier run's p99 of seconds is no fair baseline: `103c1311` did far better here, on newer processors and without the archive.

## Set-up

Sixty founders in three zones had 240 partitions, heaps of 4 GiB, `log.retention = 2GiB` and no AOT cache, whose training would have run beside the load. Ten
8-core generators had two senders each. The machines were virtual EPYCs of family 26, not selected, with a round trip of at least 3 ms through
tunnels that use their own cores. The earlier run had family 25, and the archive.

```sh
kit/bin/configure.sh setup GENERATORS NODES '' --zones a,b,c --setting log.retention=2GiB -- --keys 4000000 \
  --rate 150000,150000 --warm-up 15 --duration 150 --senders 2 --read-back-interval 20 --clock-tolerance 200
```

The order was `ffeb6d3f`, `103c1311`, `6a27a488`, **once each**, with fresh data directories and seeds. Nodes and generators had the same commit; the generator of
`103c1311` was patched to print each window's p50. The measured 150 s followed 180 s at the full rate. By then the C2 compiler took 0.02 to 0.03 cores.
Each run verified 53.5 million events, 1.9 million firings or more, and every 20th key.

## Where the time goes

| | `103c1311` | `ffeb6d3f` | `6a27a488` | limit |
| --- | --- | --- | --- | --- |
| Events/s | 150,003 | 149,996 | 150,003 | open loop |
| Commit p50; p99; p99.9; maximum, ms | 38; 140; 238; 823 | 35; 82; 126; 472 | 33; 73; 121; **2,071** | 6; 26 |
| Commit p99 of the median; worst window, ms | 135; 177 | 81; 94 | 73; 81 | |
| Emit p50; p99, ms | 43; 160 | **61**; 127 | **60**; 112 | |
| Latest timer, s | **1.16** | 0.79 | **1.96** | |
| CPU time per event of the machines; of the processes, µs | 596; 288 | 371; 202 | 346; 187 | 6 |
| Load seen by the hosts, in two readings: median of all 70 machines; busiest | 97 and 100%; 100% | 63 and 67%; 79% | 61 and 62%; 82% | |
| Preload, s | 72 | 59 | 52 | |

The latency's limit is two round trips and an fsync of 0.3 ms, and for the p99 the service's 20 ms. [The CPU time's](time-breakdown.md) is that of full batches.

Each cell below is a percentage of two cores: the mean, and then what half, 90% and all of the nodes stayed within. *Sending* is the event loop and the tunnels,
*disk* is `iowait`, and *stolen* is the wait for the host. Idle nodes wait for input.

| | `103c1311` | `ffeb6d3f` | `6a27a488` |
| --- | --- | --- | --- |
| **Busy** | **74**: 75, 77, 79 | **46**: 47, 52, 56 | **43**: 43, 51, 58 |
| Computing | 48: 48, 50, 52 | 29: 29, 34, 36 | 27: 27, 32, 37 |
| Sending | 26: 26, 27, 28 | 17: 17, 19, 21 | 16: 16, 19, 21 |
| Disk | 2: 2, 3, 5 | 6: 6, 7, 8 | 5: 5, 6, 7 |
| Stolen | 10: 10, 13, 27 | 4: 0, 9, 47 | 3: 0, 7, 39 |
| Idle | 13: 12, 17, 21 | 44: 45, 54, 58 | 49: 51, 60, 70 |
| Mean commit time in the leader, ms | 25: 24, 33, 44 | 14: 14, 17, 20 | 14: 13, 16, 88 |

Over a tenth of the nodes are still above 50%. The two new commits differ by less than the hosts may have, so we credit nothing to the commits between them.
The stolen time of `103c1311` was spread over all nodes, so it probably comes from their own load reaching the hosts' cap.

| cores of a node's machine | `103c1311` | `ffeb6d3f` | `6a27a488` |
| --- | --- | --- | --- |
| The node's process | 0.72 | 0.50 | 0.47 |
| Of that: event loop; workers; log | 0.25; 0.27; 0.07 | 0.20; 0.18; 0.07 | 0.18; 0.16; 0.06 |
| Tunnels | 0.28 | 0.14 | 0.13 |
| Kernel workers | 0.20 | 0.13 | 0.12 |
| The virtual machine's other services | 0.29 | 0.15 | 0.14 |
| `monitor.py` | 0.02 | 0.02 | 0.02 |

| per node and second | `103c1311` | `ffeb6d3f` | `6a27a488` |
| --- | --- | --- | --- |
| TCP segments from; to clients | 4,511; 4,085 | 1,217; 1,193 | 1,213; 1,192 |
| To peers, and as many from them | 696 | 471 | 432 |
| From and to services | 83 | 83 | 83 |
| All segments | 10,070 | 3,430 | 3,350 |
| Fsyncs | 469 | 349 | 317 |

The kernel workers and the other services fell with the traffic, so part of what counts as computing is probably sending too. We did not attribute them.

### Every window

Cells are the commit p50 and p99 in ms. The warm-up's windows begin 15 s after the preload.

| window | warm-up: `103c1311` | `ffeb6d3f` | `6a27a488` | measured: `103c1311` | `ffeb6d3f` | `6a27a488` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 58; 5,427 | 36; 186 | 37; 169 | 39; 177 | 35; 80 | 33; 66 |
| 2 | 56; 471 | 34; 85 | 36; 104 | 38; 141 | 34; 69 | 33; 66 |
| 3 | 51; 317 | 34; 78 | 35; 89 | 38; 155 | 35; 76 | 32; 67 |
| 4 | 48; 272 | 34; 82 | 34; 91 | 38; 146 | 34; 81 | 33; 75 |
| 5 | 47; 216 | 33; 82 | 35; 75 | 39; 128 | 34; 80 | 34; 74 |
| 6 | 45; 160 | 34; 83 | 34; 74 | 38; 153 | 35; 80 | 34; 79 |
| 7 | 44; 178 | 33; 68 | 34; 73 | 41; 156 | 35; 94 | 33; 75 |
| 8 | 42; 161 | 33; 73 | 34; 76 | 39; 154 | 35; 82 | 33; 72 |
| 9 | 42; 166 | 33; 76 | 34; 72 | 36; 126 | 34; 81 | 33; 70 |
| 10 | 41; 146 | 34; 79 | 34; 74 | 36; 125 | 35; 82 | 33; 67 |
| 11 | 40; 145 | 32; 73 | 34; 72 | 36; 125 | 35; 84 | 34; 81 |
| 12 | 41; 161 | 34; 78 | 34; 67 | 33; 116 | 35; 82 | 33; 73 |
| 13 | 39; 155 | 32; 75 | 34; 71 | 38; 124 | 35; 82 | 35; 77 |
| 14 | 40; 141 | 33; 77 | 34; 71 | 37; 131 | 36; 88 | 34; 72 |
| 15 | 39; 136 | 32; 63 | 34; 71 | 38; 135 | 35; 80 | 34; 79 |

The new commits were 47 and 46% busy during the warm-up, and missed 100 ms in its first one or two windows.

### Why the slowest were slowest

| commit | cause |
| --- | --- |
| `103c1311` | A queue for the cores on every node: its threads waited for 1.6 cores while they ran on 0.6. The slowest also led six partitions, or lost 27% to their host |
| `ffeb6d3f` | Stolen time. The slowest leader lost 30%. Node 50 lost 47%, led nothing, and did no harm |
| `6a27a488` | Stolen time again: nodes 50 and 1 lost 39 and 22%. The busiest node led six partitions |

**The one stall of 2 s came from the handling of slow nodes.** In a short lull of its host, node 50's hold ended, and it took back all four of its partitions within a second. Its process then needed
1.3 cores, its commits took 0.5 s, and it shed them again within 26 s. That made a timer 2 s late, so this run does not count as sustained. The window's p99 hides it, since
a node has under 2% of the events. Returning one partition at a time would bound it, and is not built.

## What stands in the way

- **Nearly half of the busy time is outside the process.** For 35%, a machine must save 0.17 cores, which is over a third of the process, or fewer packets and fsyncs must save it on both sides.
- **Clients still cause 72% of the segments.** Each of 30 connections writes once per 30 ms and gets an answer, which is 2,000 of the 2,400. A longer interval would spend the remaining
  20 ms of the p99. Emits already pay for [the write schedule](write-schedule.md): their p50 rose by 17 ms.
- **The cost is per interval.** A node that led nothing still took 0.23 cores as a follower, and its machine was 30% busy. The leader of the hub key was not among the seven busiest, with over twice the mean of events.
- **A node makes over 300 fsyncs a second,** two for each release of any node of its copyset ([commit rounds](commit-rounds.md)).

A profile of two nodes of `ffeb6d3f`, for 40 s of the warm-up, is flat. Figures are percentages of the process.

| threads | all | in the kernel | largest parts |
| --- | --- | --- | --- |
| Event loop | 36 | 15 | Flushing frames 9, decrypting and dispatching them 7, `epoll` 6, ticks 3 |
| Workers | 34 | 6 | Followers' entries 5, handlers 5, proposals 4, admission 3, parking 3 |
| Log | 12 | 8 | Writes 4 |
| C2 compiler | 9 | 1 | |

**Not measured:** the archive, whose uploads add packets and CPU time, so that it may not fit under 50%; faults; 300 s in one piece; and each change's own gain on these machines.
