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
