# One write schedule for a node's clients

## Problem

On [60 two-core nodes](million-events.md#sixty-nodes) at 150,000 events/s, 63% of the busy time was sending, at about 100 µs per packet. A client there sends 125 events/s to each node,
so every batch left alone. `WriteCoalescer` starts at 16 unanswered batches, and such a connection has about three.

One copyset has the same load per node: 2,500 events/s from 20 clients with 200 producers, and 10 consumers. We counted its frames with `experiments/write-schedule/frame-counts.patch`,
and its segments with `ss`. Cells are per node and second, and a write counts for its first frame. Nodes and generator shared four cores of a busy machine, and each of the ten consumers read all emits.
Each column is one verified run: `75372526`, and the first prototype.

| cause | frames before | writes before | frames after | writes after |
| --- | --- | --- | --- | --- |
| Batches; their answers | 2,605; 2,614 | 2,171; 1,085 | 2,602; 2,605 | 566; 111 |
| Fetches; emits | 3,457; 3,429 | 1,420; 1,391 | 1,328; 1,330 | 313; 22 |
| The watermark's queries; reports | 434; 433 | 290; 377 | 408; 407 | 213; 107 |
| Consumers' acknowledgements | 158 | 90 | 159 | 24 |
| `Done`, for reports and acknowledgements | 593 | 366 | 567 | 84 |
| Outcomes after a call; the consumers' heartbeats and answers | 24; 16 | 11; 9 | 24; 16 | 7; 2 |
| The schedule's requests; answers | | | 998; 999 | 0; 696 |
| Segments without a payload | | 1,160 | | 170 |
| **All segments on client connections** | | **8,370** | | **2,320** |

The limit for 30 connections and an exchange every 30 ms is 2,000. With TLS and ten outputs (`--senders 20 --consumers 10 --tls`), `226bd0cd` had 0.89 segments per event, or 2,230 per node and second.

## Design

| part | rule |
| --- | --- |
| `WriteScheduler`, on the node | The interval is 3 ms per busy connection and core, beyond the first two connections. It is off below 2 ms, and at most 30 ms |
| `ScheduledWriter`, per connection of a client | Batches, fetches, acknowledgements and reports wait for the node's next time. Any other request takes them along at once |
| `ResponseCoalescer`, per connection of the node | After a scheduled write, the answers leave with the last batch's, or at most 3/16 of an interval after the first. Frames without a waiting caller wait for up to an interval |
| `ClosedLoopDetector` | Batches do not wait if the client's pending inputs keep returning to one peak |

`GetWriteSchedule` ends each scheduled write. Its answer has the times on the client's clock, as seen from the request's arrival, so the one-way delay cancels and a delayed answer does not matter.
It is also a sample of `ClientClock`. Reports that have waited would otherwise loosen that bound, and shift submit times by up to an interval. A client sends it only to a node of format 5, and a client of the release gets no delay.

| question | choice | rejected, by reasoning unless it has a figure |
| --- | --- | --- |
| Who sets the interval | The node, which pays for the packets | The client, by its fan-out: 30 clients of three nodes would not wait, and one client of 60 idle nodes would |
| The phase | One for all clients, so an interval's requests share the partitions' rounds and a commit | Per client: the node would get a packet every millisecond, and its own batching would add a second wait |
| A frame for all partitions | None. The cost is per packet, and frames share one anyway | [Tried before](unlanded/node-batching.md). That design wrote twice per response time, which is every 10 ms here |
| Delaying only on the node | No | It needs no new frame and slows the fetches, but 200 producers do not wait for answers before they send |
| The maximum | 30 ms | From 40 ms on, TCP acknowledges with a packet of its own, and the p99 of 100 ms also has to hold a call and two commits |
| Recognizing a closed loop | By its peak | A minimum of pending inputs: 150 callers look like 7,500 events/s. A future that reports `join`: it misses callbacks and semaphores. Probing without delay: it costs the packets that it should save |

## The gain by itself

`bin/bench --workload fleet --nodes 3 --rate 7500 --keys 100000 --senders 20 --consumers 10 --tls --warm-up 35 --duration 10 --server-cores 0-1/2-3/4-5 --client-cores 8-23`
on an idle machine, in three alternating runs, all verified. Both builds have the commit rounds, and one never turns the schedule on.

| | without | with |
| --- | --- | --- |
| Client segments per event | 3.66, 3.61, 3.64 | 0.85 |
| Peer segments per event | 0.27 to 0.31 | 0.18 to 0.19 |
| Context switches per event | 2.6 to 2.8 | 1.5 to 1.6 |
| CPU per event, µs | 253, 253, 236 | 158, 159, 151 |
| Of that, event loops; workers; log | 122 to 126; 58 to 64; 31 to 32 | 52 to 58; 42 to 48; 21 to 22 |
| Commit p50, ms | 8.9, 9.0, 7.8 | 22.0, 21.8, 21.4 |
| Commit p99, ms | 32.5, 31.6, 24.9 | 42.5, 42.2, 42.8 |
| Emit p50; p99, ms | 9; 32 | 40; 71 |
| Timer lateness p99, ms | 367 | 396 to 432 |

Beside such a load on a busy machine, threads that each awaited their outcome ran for 8 s. With 1, 8 and 64 threads, 0%, 4% and 2% of their inputs waited for the schedule.

## Costs

| who | cost on a node with the maximum interval |
| --- | --- |
| An input of an open loop | 15 ms on average, and up to 30 |
| Its emit | Most of another interval, because the fetch of a write precedes the commit of its batches. A later phase for consumers would need a second round; we did not try it |
| A timer | A query and its report each wait for up to an interval. |
| A closed loop | Its first four rounds after a change of the number of callers, and up to 250 ms after that number falls |
| A closed loop with pauses, or one that shares its client with an open loop | It counts as open |

## Wrong guesses

- **An input without any other pending one is a lone request.** On a fast node, an open loop has none pending after each answer, and the simulator showed 54% more writes. The client must now have had no more than one for 250 ms.
- **Every busy connection counts.** A producer and a consumer on a one-core node then waited 6 ms. In `CostBudgetTest` that saved 46% of the fsyncs, and doubled the latency. The first two connections are now free.
- **The schedule replaces `WriteCoalescer`.** A saturated node with few clients has no schedule, and a closed loop ignores it. At saturation, one run each had 0.063 segments per event without the coalescer, and 0.051 with it. Both remain.

## The cost per batch

Three nodes with few clients and 200 producers have no schedule, because their commit rounds use the latency budget. We profiled them at 30,000 events/s on a busy machine, where a batch is one event. Shares exclude the compiler.

| work per batch | share of the nodes |
| --- | --- |
| Reading, decoding and routing frames | 3.1% |
| Writing frames, mostly in the kernel | 2.8% |
| Finding the sender's credit | 1.2% |
| Checking names and keys | 1.0% |
| The producer's row, and its update | 2.0% |
| Credit, the answer and its metric | 1.9% |
| Fetches and streams | 1.0% |

Nothing was built for it. Numeric handles for producers would remove the look-ups and the check of the name, about 2%, and need a second format of `Produce` and state per connection.

At 150,000 events/s, those nodes' event loops take 5.5 to 6 µs per event, with 0.1 client segments. `experiments/write-schedule/interval-by-batches.patch` gives a node with many batches an interval of up to 12 ms,
so that input waits in the client instead of in the commit round. We expect it to save about 2 µs, and to delay emits by an interval. **It is unmeasured**: both attempts to time it failed in their set-up.

## What stands in the way

The packets are within 16% of the limit, which only a longer interval or fewer connections lower. A node still handles 1,300 fetches and 400 reports a second as separate requests, and rewrites a stream's row per output and entry.
We have not measured the schedule on separate machines here; the loopback interface hides most of a packet's cost.
