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

**It is not in the client**, but in `experiments/write-coalescing`. Its shifted timing exposed two bugs in `SimulationTest`, both now
fixed: a restore across a split, and a healthy disk that counted as slow. We wrongly blamed it for a third failure, which was the simulator's own. Before it is applied, it needs a
comparison on one machine, and a simulation run.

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

**Questions for twelve 8-core machines and six generators:** which machines finish each phase last, and why? What makes up the p99, and what ends the
rate between 1,000,000 and 2,000,000 events/s? What do the rebuilds cost that start two minutes after a zone has failed?

## Sixty machines through a power loss

**Question:** do 60 two-core nodes with the archive on lose nothing when all lose power at 150,000 events/s, and how soon have they caught up? One
machine cannot drop unsynced writes, or run 240 partitions whose replicas all check the archive at once.

**Questions for a second cluster:** the hosts set every figure of the first. What remains of the p99, and what ends the rate, on the least contended
20 of 34 machines? How long does the rebuild take on five more of them, now that no handover interrupts a snapshot?
