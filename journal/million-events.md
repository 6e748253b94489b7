# A million events a second

## Problem

The target is `fleet` with 25 million keys at 1,000,000 events/s on twelve 8-core nodes in three zones, with TLS. Three
replicas that share 8 cores saturate at about 350,000/s. Nothing had run on separate machines since format 4, and `fleet` had one
generator, which needs 16 µs of CPU per event.

## Several generators of `fleet`

| a generator has | verdict |
| --- | --- |
| The keys of some partitions, as in the small workload | Splits change the partitions, and a turnover's new key falls anywhere. It would also give each partition few producers, which flatters the cluster |
| **Every nth shipment** | Chosen. All 200 producers reach every partition. The handler derives the generator from the key, so no event or state grows |

Each generator has its own output and pair of mock services. A partition therefore serves n fetches instead of one, which counts
against the cluster. The text limit is divided evenly, so each text service is still limited over the whole cluster.

A preload that failed used to report only a closed client: closing failed the events in flight, and their outcomes filled the list of
violations before the cause was added. The cause now comes first, with the nodes' exits, wait reasons and refusals.

## Three machines

[The profile of one machine](performance-tuning.md) has three nodes on 8 cores, so no single thread, link or disk is its limit.
**Question:** does one copyset of 8-core machines hold its quarter of the target (6.25 million keys, 250,000 events/s), also on two
nodes, and which thread, link or disk ends it above that? Do 12 partitions suffice for 24 cores?

Commit `7d377795`, with TLS, two generators and a round trip of 2 ms. Each row is one phase of 40 or 50 s, and both runs were verified. The
timers are those of 250,000 events/s. The machines are virtual, and their tunnels take 0.4 to 0.8 of their own cores.

| partitions | nodes | offered/s | p50, ms | p99 of each 10 s, ms | |
| --- | --- | --- | --- | --- | --- |
| 12 | 3 | 250,000 | 23 | 108, 104, 60, 50 | 3.3 cores per node |
| 12 | 3 | 400,000 | 43 | 94, 91, 14,541, 11,821 | 4 cores per node, until a host took 3.3 cores from one |
| 12 | 3 | 550,000 | 184 | over 26,000 | That host took 4 cores; 411,000/s were acknowledged |
| 24 | 3 | 250,000 | 3,152 | 40,960 falling to 7,905 | See below |
| 24 | 3 | 400,000 | 44 | 78, 91, 208, 301, 270 | |
| 24 | 2 from the second window on | 250,000 | 37 | 353, 676, 222, 197, 197 | A generator lost 1 to 4 cores to its host, and sent 50 ms late at the p99 |

**No thread, link or disk was the limit; the slowest machine was.** The event loop took 0.55 to 0.6 of a core, and no worker over 0.5. We had
expected 12 partitions to be too few, as in [an earlier run](unlanded/node-batching.md); they were not.

- A node that lost half of its CPU gave away one partition after 25 s, and the next 40 s later, while its peers had idle cores.
- A short stall of one disk handed all nine partitions of its node to the same peer. That peer then lost three cores to its host, and returned
  none for 48 s, although the first node was idle and preferred. A starved leader replicates late, so it takes its followers for lagging.
- A node wrote 100 to 180 MB/s to its disk, and about 250 in the preload, where it waited for it. Its data took 12.5 GB.

## Twelve machines

**Question:** does a cluster with the default settings grow from three machines to twelve with 4 million keys, and then hold the target, also
without a zone? Three machines cannot show the moves and splits, 200 producers on 48 partitions, or the tail of four copysets.

The first run had commit `fc9cc94f`, without [the handling of slow nodes](slow-nodes.md), and six generators. It was verified: 358 million events and 20 million firings.

| step | result |
| --- | --- |
| Growth with 4 million keys | Nine moves took 91 s, and 36 splits about a minute more. Each node then led 4 of 48 partitions |
| The other 21 million keys | 98 s |
| 1,000,000/s, directly after them | 930,000/s, with a p99 of 16 to 54 s |
| 1,000,000/s again | No backlog. The p99 was 314 to 2,863 ms in six windows, and 344 to 985 ms in the four in and after which a zone failed |
| 1,500,000/s on two zones | 633,000/s: the slowest copyset filled the generators' windows. Rebuilds started during it |

The hosts withheld 2 to 4.5 of the 8 cores from five nodes and two generators for minutes. Measured from outside, the median machine was 64% busy and the
busiest 73%. An undisturbed node took 3.5 to 4.5 cores, and its tunnels 1.3 more. Their round trip rose from 2 ms to between 5 and 11, and to 20 to 60 on the
contended machines. A generator took 3 cores.

The run also showed a move for balance starting while 40 rebuilds waited. Repairs now come first in a plan, and no other move starts while one runs.

The second run had `944113ff` and [coalesced writes](#coalesced-writes-and-a-rebuild); [the manual](../docs/performance.md#the-target-size) has its figures. Its first rate had a
p99 of 92 ms instead of 41 s. **We cannot divide that among the causes:** slow nodes now shed their partitions, nodes took 3.0 cores, and the hosts withheld
at most 1.2 cores from a node. With a zone down, each commit needs both remaining replicas, so
no slow one is masked.

## Coalesced writes, and a rebuild

**Questions for four machines:** how much CPU time do fewer packets save where each passes a tunnel, and at what latency? How long does the rebuild
of a dead node's 4 million keys take? One machine has neither the tunnels nor a disk per node.

At the target, a producer sends about 100 events a second to a partition, so a batch is one event. Each client wrote to each node about once per
millisecond, so the packets grew with clients times nodes. `SendPacer` does not prevent that, since answers and lingers wake senders too.

One build switched `WriteCoalescer` every 10 s, at 250,000 events/s from 12 clients on three nodes. Cells are cores, and means of two or three slices per machine.

| writes per response time; longest delay | node's process | node's tunnels | generator's tunnels | commit time in the leader, ms |
| --- | --- | --- | --- | --- |
| Unlimited | 3.16 | 1.14 | 0.94 | 21.6 |
| **4; 5 ms** | 2.89 | 0.89 | 0.74 | 20.3 |
| 2; 10 ms | 2.76 | 0.80 | 0.66 | 20.4 |

That saves 12% of a node. The clients' latency varied too much with the hosts to show the price, which is by design an eighth of the response time on
average. We kept the shorter delay for that reason. **One machine was not measured.**

It is now in the client. Its shifted timing exposed two bugs in `SimulationTest`, both fixed: a restore across a split, and a healthy disk that
counted as slow. We wrongly blamed it for a third failure, which was the simulator's own.

| not built | why |
| --- | --- |
| One request and one answer per client and node | Decoding and routing the frames is 2.5% of a node. The slowest partition would delay the others |
| Messages batched per pair of nodes | `fleet` sends none |
| [Opening a producer without every partition](unlanded/producer-opening.md) | It needs a second look since splits, and limited none of these runs |

**The rebuild** sent each partition's journal at 20 MiB/s, two at a time, so a full log of 4 GiB alone needed 100 s. A replica that replaces a dead node now
gets it at full speed. With 4 million keys, a full log and 100,000 events/s, all 12 replicas voted 86 s after the first move started, against a goal of 60 s. The
p99 was at most 240 ms. We did not run the old code.

- Ten partitions took 6 to 8 s each, with the receiver's disk at 250 MB/s. Each then kept its slot for 2 to 3 s more, until the controller had its report.
- Two took 18 and 39 s. Their leader shed them in mid-transfer, which starts it again.
- Sending the journal [after the rows](unlanded/bulk-transfers.md) would halve the bytes before the vote, and is not built.

## Keys beyond the heap

**Question for three machines:** what share of the saturation with 4 million keys remains with 12 million, on heaps of 4 GiB? Three
replicas of 12 million keys do not fit the disk of the one machine that we can use.

One verified run each on the same three 4-core machines with 16 GiB, at `c6e87c59` with coalesced writes, `log.retention = 2GiB`, and 60 s of `--rate max`:

| keys | events/s | events per firing | CPU of the nodes' processes per event, µs |
| --- | --- | --- | --- |
| 4 million | 203,170 | 30.6 | 33 |
| 12 million | 178,442 | 26.7 | 50 |

The rates give 88%, which overstates it: during the first run, the training of the AOT cache took half a core per node, and one host 0.8. The CPU time gives
66%. The difference is in scans, at 0.5 of a core per node, and in checkpoints and compaction.

## Where the time goes

**Questions for twelve 8-core machines:** which machines finish each phase last, and why? What makes up the p99, and what ends the rate above
1,000,000 events/s? What do the rebuilds cost that start two minutes after a zone has failed? `benchmarks/machines/summarize.py` has the views.

The hosts of the first cluster set all of its figures ([below](#contended-hosts)). **Question for a second:** what remains on the least contended 20 of 34
machines? We chose them by the time stolen during 20 s of load. That only helps: two of the twelve later lost 2 to 4 cores for a minute.

The table is that run, of `626656b6` with coalesced writes, on EPYCs of family 26, with eight generators. It verified 740 million events. Each rate had 15 s of warm-up and 50 s
of measurement. The timers stayed those of 1,000,000 events/s, and the hubs and calling keys kept their shares, so their rates grew.

| phase | took | limit | half; 90%; last node | commit p50; p99, ms | why the last were last |
| --- | --- | --- | --- | --- | --- |
| Growth from 3 to 12 nodes, with 4 million keys | 119 s | 28 s | 114; 116; 120 s | no load | Waiting. Three rounds of moves took 86 s, and each node then split one partition at a time |
| Preload of 21 million keys | 50 s | 24 s | 48; 48; 50 s | closed loop | A slower machine: node 5 took 28% more CPU time per key, and its commits 486 ms against a median of 50 |
| 1,000,000/s | kept up | 3,500,000/s | open loop | 24; 136 | Stolen time: nodes 7 and 8 lost 2.5 cores each. The p99 was 73 to 91 ms before that |
| 1,500,000/s | kept up | | | 34; 123 | The same two, at 1 core each |
| 2,000,000/s | kept up | | | 51; 204 | No single one. Commits took 24 to 44 ms by node |
| 2,500,000/s | 2,485,660/s, with a growing backlog | | | 86; 3,080 | More work and slower machines: nodes 2, 3 and 7 had 1.2 to 1.6 idle cores |
| 1,000,000/s, 45 to 95 s after a zone's loss | kept up | 2,300,000/s | | 27; 93 | A slower machine: node 3 took a third more CPU time than its peer for equal work, and each commit needs both |
| The same, during the rebuild of that zone | 41 of 48 partitions in 124 s | 26 s for all | | 46; 336, and then 83; 11,706 | Node 3 again, and then node 10, which lost 4 cores |

The limits, from the workload's measured inputs:

| limit | count |
| --- | --- |
| Growth | The founders sent 20 GB to nine receivers. At one stream of 78 MB/s for each, that is 28 s |
| Preload | A leader sent 2.1 KB per key, to two followers: 1.75 million keys over two such streams take 24 s |
| Rate | An event takes about 270 bytes on each of its leader's two streams, so a node can lead 290,000 a second. Twelve do 3,500,000, and eight 2,300,000. The disks would allow 6,100,000 (1.3 KB per event at 675 MB/s each), and the CPUs 16,000,000 (5.9 µs) |
| Rebuild | The zone held about 65 GB, and eight nodes with four streams each need 26 s for that |
| Latency | Two round trips of 2.1 ms and an fsync of 0.3: 4.5 ms. One event in 100 makes a call, so the p99 is at least 29 ms |

The measured shares of the nodes' CPU time, as means over each phase. *Sending* is the event loop and the machines' tunnels, *disk* is `iowait`, and *stolen* is the wait for the host.

| phase | computing | sending | disk | stolen | idle | disk busy | written; sent per node, MB/s | round trip, ms | commit in the leader, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Growth | 10% | 8% | 1% | 3% | 78% | 14% | 37; 14 | 4.3 | |
| Preload | 53% | 22% | 1% | 5% | 20% | 23% | 233; 82 | 9.3 | 109 |
| 1,000,000/s | 30% | 23% | 1% | 6% | 39% | 23% | 112; 60 | 3.9 | 17 |
| 1,500,000/s | 37% | 24% | 1% | 4% | 33% | 24% | 161; 89 | 4.4 | 23 |
| 2,000,000/s | 44% | 25% | 2% | 3% | 26% | 26% | 222; 117 | 5.3 | 33 |
| 2,500,000/s | 49% | 25% | 2% | 2% | 22% | 28% | 269; 144 | 6.6 | 61 |
| Zone down | 35% | 23% | 1% | 2% | 39% | 19% | 115; 57 | 3.9 | 19 |
| Rebuild | 44% | 26% | 2% | 3% | 26% | 31% | 199; 124 | 6.4 | 55 |

- **Growth waits,** on purpose: a move for balance sends its journal at 20 MiB/s, and a new node's first moves are spaced out. We left that.
- **The rate ends at 71% of the streams' limit,** with the slowest machines' CPUs. Their partitions' threads were 75 to 81% busy, and each waited for a core half as long as it
  ran. Generators had 1.6 to 3.4 idle cores, and their send delay was under 20 ms at the p99 up to 2,000,000/s.
- **Most of the CPU time at the target is per request.** A node took 2.9 cores at 1,000,000/s, and only 12.7 µs for each further event. A batch held 1.3 events there, and 4.9 at 2,500,000/s.
- **The p99 is not the calls',** as we had assumed: the call-free p99 was within 7 ms of it, up to 2,000,000/s. It is that of the slowest copyset. A partition's mean commit time followed its leader, and not its load.

### Contended hosts

The first cluster (`8f080797` with coalesced writes, family 25, six generators) verified 632 million events. Its hosts withheld 2 to 5 cores from a third of the machines.

| offered/s | acknowledged/s | p99 of the windows, s |
| --- | --- | --- |
| 1,000,000 | 1,000,000 | 0.3 to 3.9 |
| 1,300,000; 1,600,000; 2,000,000 | 1,283,000; 1,491,000; 1,414,000 | 0.7 to 43. Two generators lost 4 cores and sent late |
| 1,000,000 without a zone | 891,000 to 951,000 | 13 to 90 |

One starved node in a copyset is harmless: it led nothing, and a peer committed 218,000 events/s in 20 ms. The run showed three defects.

| defect | outcome |
| --- | --- |
| A starved node led again after 10 s, because its input stopped waiting with its last partition | Its hold now lasts while a quarter of its time is stolen, unless that of most peers is too. The final run shows it on machines |
| Two slow nodes whose third replica was down passed their partitions back and forth: 3,022 elections in three minutes | A slow node no longer hands over to another. In the simulator, 19 elections in 2 s became none |
| A copyset with two starved nodes, or with one and a zone down, keeps its partitions for minutes | Open. Moving a partition off it adds to its load, and waits for a minute of samples |

### Shorter delays, and priorities

**Question for two copysets:** do shorter intervals or thread priorities lower the p99 where cores are idle? The cost of a packet exists only between machines.

One build switched variants every 10 s, at 250,000 events/s from 16 clients. Each cell has the figure for three nodes, and then for two, from six windows each.

| variant | commit in the leader, ms | median p99, ms | busy cores per machine |
| --- | --- | --- | --- |
| **Unchanged: proposals wait for up to 10 ms** | 12.3; 15.4 | 70; 55 | 3.35; 3.89 |
| For up to 5 ms | 9.1; 12.3 | 44; 65 | 3.61; 4.15 |
| For up to 2.5 ms | 8.1; 13.0 | 47; 55 | 3.98; 4.33 |
| Clients linger and coalesce for 2 ms instead of 5 | 12.9; 19.6 | 60; 75 | 3.65; 4.07 |
| Workers at `nice` 5, and background threads at 10 | 13.7; 16.2 | 71; 68 | 3.42; 3.92 |

5 ms saves 3 ms for a quarter of a core, and probably lowers the p99 with three nodes. With two, which is the case that misses, it does not, and every variant had windows over 90 ms. We changed nothing.

### The rebuild again

**Question for five machines:** how long does it take, now that no handover interrupts a snapshot? Both runs were verified, on the same machines, with 4 million keys at 100,000 events/s.

| repairs that a node receives at once | until all replicas vote | received, MB/s | receiver's idle cores | worst p99 meanwhile, ms |
| --- | --- | --- | --- | --- |
| 2 | 68 s | 131 | 4.6 | 60 |
| **4** | 37 s | 227 | 3.0 | 61 |

Nothing was busy with two: each transfer is one stream, and keeps its slot for 3 s after its last byte. A node still sends at most two, so a zone's rebuild has as many transfers as before.
The goal of 20 s needs the journal to follow the rows, which would halve the bytes before the vote.

**A zone's rebuild is what misses most.** It gives each survivor half as many replicas again, while it already leads half as many partitions again. We did not slow it down or
skip it: every partition is then one failure from being unavailable. An operator who prefers the latency raises `cluster.dead-node-timeout`.

## Sixty machines through a power loss

**Question:** do 60 two-core nodes with the archive on lose nothing when all lose power at 150,000 events/s, and how soon have they caught up? One
machine cannot drop unsynced writes, or run 240 partitions whose replicas all check the archive at once.

A trial of `8f080797`, with 12 s without power and an S3 store on one more machine, verified 33 million events. Counted from the start, the nodes listened after 8 to 17 s, all partitions
had leaders after 30 s, most input had caught up after about 75 s, and the last timer after 102 s.

- The nodes had no AOT cache yet, because its training had not finished beside the load.
- There were 669 handovers, many between nodes that still replayed their logs.
- The oldest timers stayed late for 45 s after most input had caught up. We suspect the texts' rate limit, whose permits expire in transit between overloaded nodes.

## The final code

**Questions for both sizes:** does the release hold the target for 300 s, and through a zone's loss and rebuild? Does it lose nothing on 60 nodes, and how soon does it catch up with an AOT cache?

Both ran at `81b1ca86`, on EPYCs of family 25. The 8-core machines were the least contended 26 of 36; the two-core ones were not selected.

### Sixty nodes

The run verified 44.5 million events, 1.6 million firings and every 20th key, through 10 s without power. The generators had two senders each.

| from the nodes' start | half of the nodes | 90% | last |
| --- | --- | --- | --- |
| Listening, with the AOT cache | 6 s | 12 s | 17 s |
| Caught up: no timer over 5 s late, and commits under 1 s | 99 s | 103 s | 109 s |

The goal is 25 s. Three things stand in the way:

- **CPU time.** Before the loss, a node spent 25% of its two cores computing and 42% sending, lost 12% to its host, and idled for 17%. While it caught up, it idled for 6%, and the cluster peaked at 400,000 events/s.
  Most partitions took input again after 22 s, and most input had caught up after 60 s.
- **One copyset** with a slow machine and a contended one had its backlog until the end. The same one had made the p99 2 to 8 s in the first 50 s of the measurement. The other windows before the loss had 215 to 367 ms.
- **The texts' backlog.** Over 1,000 calls waited for a minute, while 220 to 430 were sent per second, against a limit of 800 and 200 new ones. That kept a timer late on nearly every node. No node warned of
  expired permits, so our guess from the trial is doubtful; the pacing of backlogs on saturated nodes is the other candidate. We did not trace it.

The generators were not free of blame for the p99: their hosts withheld up to 2.5 cores, and their round trips were 23 ms on average.

### Twelve nodes

The growth took 146 s. One node had lost 3 cores to its host by then, and led nothing for as long, as intended. `--grown-nodes` waits until all lead, so the run stood still until we replaced that machine.
[The manual](../docs/performance.md#the-target-size) has the figures. The choice of machines did not last: during the 300 s, the nodes spent 32% computing, 20% sending and 2% on disk, lost 16% to their hosts, and idled for 31%.

- **The hosts stand in the way.** Nodes 1 and 11 lost 2.7 and 3.9 cores on average, and each of three generators up to 3.5 or more. The two nodes led almost nothing, so the hold works. The six nodes of the other two copysets committed in 17 to 25 ms.
- **A starved follower still costs its leader.** Node 10 took most of node 11's partitions and read 66 MB/s from its disk, probably to let that node catch up. Its commits took 79 ms, and up to a second in the windows whose p99 was over 5 s.
  No partition moved to a healthy copyset, which is what this case needs.
- The tunnels were not saturated: a node sent 61 MB/s on average, against 144 at 2,500,000 events/s.

**Without a zone, the run missed the rate:** 645,875 events/s, with no violation among 557 million events. The zone was chosen before the run.

- Node 1 was left with one peer. It lost 2.5 cores and led 8 partitions, with commits of 1.8 s, while that peer led 4 and had 5.4 idle cores. `SlowNodeDetector` acts only if *most* peers are faster, and one
  of two is not most. **Comparing with the reachable peers is the next fix.** We saw this on the first cluster too, and blamed the hosts alone. It may not suffice, since each commit needs the starved node.
- The other three copysets committed in 22 to 62 ms, and the cluster took about 900,000 events/s for 80 s. It then fell to 400,000, when the generators had reached their limit of events in flight.
- The rebuild started 142 s after the failure, and had not lifted the rate by the end.
