# Batching per node

The code that this entry describes is not on main. [Producer updates and a paced client](../producer-updates.md) replace two of its parts.

## Problem

On [`fleet`](../fleet.md), 200 producers on 12 partitions send batches of one or two events. An event cost 44 µs at
150,000/s, against 28 at saturation, and 50 µs with 240 partitions. Each producer also had a window of its own,
so a partition's queue grew with their number.

We guessed that the work per batch was the difference. The profile at 150,000/s gave it only a tenth:

| share of a node | percent |
| --- | --- |
| The event loop's system calls | 10 |
| A producer's row per batch, on three replicas | 4 |
| Workers going to sleep | 4 |
| Decoding, posting, and a response per batch | 4 |
| Checks and the producer's look-up | 2 |

The rest is spread over everything, as if caches were cold: decoding an event took 2 µs, against 0.55 in a loop.
That cost belongs to small rounds, which buy low latency.

## Design

| level | unit | rule |
| --- | --- | --- |
| Client and partition | One request and one sparse answer for all producers | They take turns in one window, which keeps the partition's queueing delay near 25 ms |
| Client and node | One write for inputs, fetches and acknowledgements | Twice per response time |
| Node | One wake-up of its partitions, and one frame of messages per peer | Twice per commit latency |
| Log entry | One row of position deltas | Folded into the producers' rows every 512 entries |

| not built | why |
| --- | --- |
| One frame per node, with one answer | The slowest partition would delay the others' acknowledgements. Frames share a write anyway |
| Numeric handles for producers | State per connection, for about 1% |
| A fixed linger | Response times range from 1 to 40 ms |
| Holding an entry open until the previous one commits | It ends pipelining where commits are slow |
| Pushing emits against credit | The next fetch shares a packet, and TCP would send an acknowledgement anyway |

The first window was 2 MiB, which is 7 s of work for handlers of 1 ms. With a constant increment, a second client had
31% of the first one's window after 3,000 groups. The increment now grows with the window's square root.

## One machine

Single runs on the reference set-up at 150,000/s, with 1 million keys. Other work used the remaining cores, and each
commit also has other changes, so **no step was measured alone**.

| commit | adds | CPU, µs | peer bytes | call-free p50 / p99, ms |
| --- | --- | --- | --- | --- |
| `3f50a6f4` | | 43.8 | 644 | 6.5 / 32 |
| `327900a4` | Groups, flushes, the position log | 40.5 | 607 | 5.4 / 26 |
| `b002ebfd` | Paced rounds; intervals of a half instead of a quarter | 39.8 | 552 | 6.5 / 31 |

The goal of 15 ms is as far as it was. With 4 million keys, `ed0385ca` held 200,000 and then 250,000/s for 40 s each, with worst
windows of 61 and 57 ms, at 31 and 26 µs. Its timers were those of 200,000/s. The 150,000/s before them, directly after the
preload, had a window of 702 ms.

With a message per event and 240 partitions, 40,000 events/s cost 184 µs each. Scanning all outboxes in each round
was 12% of that, and is gone; we did not measure again. **Messages still cost more as partitions are added**: a batch
belongs to a pair of partitions, holds one message, and changes four rows.

## Intervals

One build changed its intervals every 10 s, on six two-core machines with eight clients. A cell is one slice:
the node's process in percent of a core, thousands of TCP segments received per second, and the p50 and p95 in ms.

| client, node: flushes per latency | 100,000/s | 15,000/s |
| --- | --- | --- |
| 4, unpaced | 98%, 10.1, 22/49 | 66%, 9.9, 13/21 |
| 4, 4 | 91%, 10.1, 22/47 | 67%, 10.7, 12/20 |
| 2, 4 | 93%, 8.9, 21/60 | 66%, 8.6, 15/26 |
| 4, 2 | 90%, 9.5, 22/41 | 63%, 9.9, 13/23 |
| **2, 2** | 87%, 7.9, 23/40 | 63%, 8.7, 15/26 |

The compiler took 6 points in the first cell and none in the last, so the gain is about 5%, for 1 to 2 ms.

## Six nodes and 24

The same rate, keys and generators per node, and 200 producers in all. Each producer reaches every partition. Cells are
µs of the nodes' processes per event, without the kernel's threads and the network's tunnels.

| events/s per node | commit | 6 nodes | 24 nodes |
| --- | --- | --- | --- |
| 2,500, with the timers of 16,700 | `b002ebfd` | 254 | 266 |
| 16,700 | `b002ebfd` | 54 | 57 |
| 16,700 | `716c291b`; `c284e322` | 53 | 56 |
| 21,700, with a backlog | `b002ebfd` | 46 | 45 |

Segments per node still grow by about half, with four times the clients. At a low rate the cost is that of the
commit cycle: a node with nothing but 550 timers a second used 40% of a core.

## What separate machines showed

- **Clocks** differed by up to 108 ms, and drifted by up to 2 ms a minute, so the verifier saw early timers. We synchronized the
  machines, and left the check as it was.
- **Training the AOT cache** beside the load took every idle cycle for minutes. It now waits for an idle machine.
- **Shedding leadership** sent five partitions to one node within 1.5 s, and kept it saturated. See [slow nodes](../slow-nodes.md).
- **The compiler** takes up to half a core for the first 100 s on two cores, with the AOT cache too. At 16,700 events/s per node,
  the backlog lasted 70 to 80 s beyond the preload.
- **Twelve partitions** are too few for three 8-core nodes: at 320,000/s some fell 38 s behind, on machines that were 60% busy.
- **Timers seemed 40 s late under overload**, while the nodes reported 0.9 s. A booking had waited that long in its producer, and then set
  timers in the past. The benchmark now counts from the booking's emit.
- **One timer still was 38 s late** after that, and the nodes' gauge agreed. We suspect the inbox of a key that makes 4.4 calls a second,
  which is about its limit at saturation. That is not confirmed.
