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
