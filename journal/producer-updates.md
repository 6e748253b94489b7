# The cost of small batches

## Problem

On [`fleet`](fleet.md), 200 producers on 12 partitions send batches of about one event at 150,000/s. Each batch wrote its
producer's row and inserted a row of [checksums](position-content.md), on three replicas. At saturation, those ordered writes took about
a tenth of all CPU. The generator submits every 100 µs, and each submission left at once, so a packet, a worker's round and a log entry
served very few events. Sockets, wake-ups and rounds cost 7 µs more per event at 150,000/s than at saturation.

## Changes

| level | change |
| --- | --- |
| Client | `SendPacer`: above 16,000 wake-ups per second, all producers send together, once per millisecond |
| Log entry | `ProducerUpdateLog`: one row holds the positions and checksums of all its batches |
| Worker | No spare thread decodes events. It served only batches of 128 or more, and every batch allocated for it |
| Node | An intent behind which inputs wait ends the interval of `ProposalBatcher` |

**Updates.** A producer's state is its row plus its updates. A new leader replays them, and keeps those producers in memory. After 512
rows or 256 KiB, one step writes the producers' rows and deletes the updates. Any other change writes the row at once, with the
pending checksums. Positions only grow, so replay needs no order between a row and the updates. An expiring producer is the
exception, and its updates are compacted before it is deleted. Outboxes keep their rows, which the archive reads.

With more than about 1,000 producers per partition, a producer is rarely updated twice between compactions. The updates then save nothing,
and add about 25 bytes per batch before compression.

| option | verdict |
| --- | --- |
| Updates also for an entry with one producer | Built. `CostBudgetTest` had 7% more row writes in `state`, and 26% more in `hot-key` |
| One request per client and partition | Not built. Paced batches already share a packet, a round and an entry. What remains is a frame and a response per batch, about 0.5 µs in the profile |
| One frame per node, with one answer | The slowest partition would delay the others' acknowledgements |
| Pacing at any rate | A caller that awaits each outcome would lose up to a millisecond per event |
| Expediting every intent | On `fleet`, almost every batch of a node has one, so batching would end |
| A shorter interval in `ProposalBatcher` | Not tried again. [Earlier runs](scaling.md) gained 1 ms for several points of CPU |
| New segments without zeros | Not built. Filling doubles the log's bytes only until the log reaches its retention, and an fsync that extends a file takes several times longer |

## Results

`bin/bench --workload fleet --server-cores 0-7 --client-cores 8-15 --read-back-interval 500 --keys 1000000 --rate 150000 --duration 20`,
three alternating runs on a quiet machine. The candidate has all four changes and [two fsyncs](commit-fsyncs.md). **The four were not measured
alone**, nor at saturation, nor with one hot key.

| | `17425b10` | `dfadeae3` |
| --- | --- | --- |
| Commit p50, ms | 21.4, 22.5, 18.4 | 9.1, 9.6, 9.3 |
| Call-free p99, ms | 90, 100, 76 | 28, 44, 27 |
| CPU per event, µs | 48.3, 48.5, 47.7 | 44.8, 44.0, 45.0 |
| Disk bytes per event | 2,127, 2,123, 2,184 | 2,021, 2,033, 2,008 |

The peers' bytes did not change. The goal of 1,100 disk bytes is missed.

## What failed

The first expedited release of a node counted its interval from time 0. On a clock with a negative origin, that node never proposed again.
Three of about 250 simulator seeds found it.

[An earlier design](unlanded/node-batching.md) also had grouped requests with a shared window, and paced rounds.
