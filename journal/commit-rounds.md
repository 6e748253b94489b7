# Commit rounds

## Problem

A node of the 60-node cluster gets 2,500 events/s, and was 67% busy. Three nodes on 8 cores took 39 µs per event at 150,000/s, against 21 at saturation.
In both, the cost was per interval. A partition ran whenever a batch, a fetch or a report arrived, and sealed an entry several times per release. `ProposalBatcher` released
every 5 to 10 ms. One release costs the copyset four frames, about two TCP acknowledgements, three log writes with two fsyncs each, and a response per client.

Unless they say otherwise, figures here are counts per node and second, taken on a busy machine: one copyset on 4 cores, with variants that one build switched every 6 s.

## Design

`RoundScheduler` makes one *commit round* of all partitions that a node leads.

| phase | rule |
| --- | --- |
| Collect | Batches stay on the event loop, up to 32 KiB per partition. Fetches, acknowledgements and reports of clients wake no worker. Entries of other work stay open |
| Start | When input has paused for one commit time (3 ms at most), or after four durations of a round (15 ms at most) |
| Run | Each partition runs its queue, seals one entry and reports that. After 4 ms it seals what it has |
| Release | After the last report, or after 6 ms. A partition that has not reported is not awaited in the next round |

- **A lone or serial caller does not wait.** A node collects only while its releases have had, on average, input from at least two passes of the event loop, and not after 100 ms without input.
- **Concurrent callers that wait for outcomes** stop sending, so the pause starts their round, and not the deadline.
- **A burst of [scheduled writes](write-schedule.md)** is one round.
- An intent behind which inputs wait, and 1 MiB of sealed entries, wait for no round.
- While rounds follow each other, a due timer waits for the next one, for up to 39 ms after the latest start. It used to wake its leader at each tick of 10 ms until the clients had reported.

| not built | why |
| --- | --- |
| A fixed longer interval, or a token bucket of releases | A serial caller would get 65 commits per second instead of 500 |
| An interval that grows with the batch's size | 64 callers that wait for outcomes look like an open loop of any rate |
| An interval that follows the machine's idle time | Another process would set the latency |
| An interval that adapts from one round to the next | It is predictable, but splits a burst into two rounds |

## Results

**Three nodes on 8 cores of an idle machine**, `fleet` with 500,000 keys at 150,000 events/s for 15 s, alternating with `128586dd`. Each bound has one verified run. The build had the deferred heartbeats
below, and neither the periodic requests' nor the timers' wait.

| | µs per event | workers; event loop; log | p50, ms | call-free p99 | p99 | client; peer segments per event |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 38.4, 39.0, 39.2 | 23.0; 8.9; 3.7 | 6.8 to 7.0 | 17.4, 19.2, 17.8 | 29.4 to 30.0 | 0.23; 0.041 |
| At most 10 ms | 32.3 | 20.5; 6.4; 2.1 | 11.8 | 21.6 | 37.5 | 0.146; 0.022 |
| **15 ms** | 29.0 | 18.9; 5.5; 1.75 | 14.5 | 26.5 | 38.9 | 0.110; 0.020 |
| 20 ms | 28.5 | 18.65; 5.4; 1.74 | 15.0 | 29.6 | 41.7 | 0.106; 0.020 |

So a quarter of the CPU time costs 8 ms. Beyond 15 ms, the factor of four ends most collections first.

**2,500 events/s per node from 12 clients**, without scheduled writes. The first row is the same build with a collection of 0 ms, not the earlier code.

| | releases | entries | log writes | peer segments sent: data; acknowledgements | leaders' worker rounds |
| --- | --- | --- | --- | --- | --- |
| No collection | 106 to 135 | 1,009 to 1,184 | 268 to 332 | 479 to 550; 209 to 247 | 1,823 to 2,259 |
| Commit rounds | 65, 66 | 267, 271 | 192 | 288; 127 | 1,108, 1,126 |

**Timers that wait for the next round**, with 20 clients and scheduled writes: wake-ups by the tick fell from 275 and 283 to 7 and 8, and the leaders' worker rounds from 670 to 420.
The CPU time of those slices varied by more than the gain. The wait of periodic requests was not measured alone: it held 1,490 of 1,620.

### Costs

| case | before | after |
| --- | --- | --- |
| 20 events/s: p50, ms | 3.7 | 4.0 |
| 1,000 events/s: p50, ms | 6.4 | 3.6 |
| A closed loop of about 340 events: events/s | 18,339 | 16,373 |
| The longest latency after a node is killed, at 2,000 events/s, ms | 443 | 562 |
| `CostBudgetTest`, `message`: mean latency, ms | 4.4 | 5.5, for 17% fewer fsyncs |

The first four are single runs with the C1 compiler only, on a busy machine whose noise can exceed those differences. Saturated runs of one key, HTTP and messages varied twofold on both sides, so they show no figure. The nodes used equally many
cores in them, so the rounds added no idle time. A serial caller on a node with other, continuous input waits like that input. `BackgroundBudget` counts the collection as a delay.

## What a node still sends and writes

With rounds and scheduled writes, 20 clients and 10 consumers:

| cause | per second |
| --- | --- |
| Releases after a burst; of other work, such as a call's result | 40; 8 to 20 |
| Frames with appends | 2 per release |
| Frames with responses | 2 per release of a peer |
| Frames of heartbeats, which carry the pings and so the clock samples | 40. Their responses share other frames |
| Pongs | 20 |
| Permits and reports to the controller | 5 to 7 messages |
| Commit notices; periodic messages to unrelated nodes other than the controller | None |
| All peer segments sent: data; TCP acknowledgements | 255 to 304; 110 to 136 |
| Client segments sent | 1,000 to 1,100 |
| Log writes, each with two fsyncs | 137 to 177: one per release of any of the three nodes |
| Worker rounds: leaders; followers, which apply once per tick | 420; 160 |

The log's thread has 13% of the node's CPU samples: 3.9 points write, 3.7 sync, and 2.7 set the time of the generation link, mostly in an `open` that the JDK lets fail first.

## What did not pay

| attempt | result |
| --- | --- |
| Heartbeats and pings that wait for a busy link's next frame (`experiments/commit-rounds/deferred-heartbeats.patch`) | It can save 40 of 1,400 sent packets. It also failed `SlowNodeTest`: a throttled node's pings came one tick later, so its peers took its link for degraded, and never let it lead again |
| The leader's own write joins its next write as a follower, unless the commit takes 6 ms (`deferred-leader-write.patch`) | 111 log writes instead of 137, with no visible gain in CPU time. Each commit then waits for the slower follower |
| A pause of 1 or 2 ms after scheduled writes | The same releases |

| not built | estimate |
| --- | --- |
| Rounds aligned across a copyset, so that one write serves three releases | The nodes' runs differ by more than a write takes, so a write would have to wait for its peers |
| Only one follower gets an append at once | Half of the peer packets and a third of the writes, or 3 points of a two-core node. It stops masking a slow follower, which sets the p99 on shared hosts |
| Responses on the connection of their appends | Each direction has its own connection, so TCP acknowledges every second frame in a packet of its own. This would save those, or 1.3 points, but changes the peer protocol and the detection of slow links |
| Calls' results wait for the next burst | Up to a third of the releases, for 7 ms more on the events that set the p99 |
| `lutimes` through a foreign call | 2% of the process. A wrongly encoded path would silently disable the detection of copies |
| Frames as slices of pooled buffers | About 0.3 µs per event at saturation |

**Wrong guesses.** We expected heartbeats, clock samples and traffic to unrelated nodes to matter; together they are under 7% of a node's packets. We also expected the peers to cause most packets, but
clients caused four fifths.

## What stands in the way

- The latency budget of 35 ms is spent. The event loop still takes 5.5 µs at 150,000/s, and five of its six segments are the clients'. Their writes could be scheduled just before a round, which moves
  the wait to them instead of adding one.
- A node with timers and no input collects nothing, and still releases up to once per tick.

## Tests

`RoundSchedulerTest` has each rule, at input rates from 500 to 20,000 per second. `CommitRoundTest` counts the entries of whole nodes, and fires timers during and after rounds.

Two tests assumed the earlier timing. `BackpressureTest` opened its 64 uncommitted entries 1 ms apart, and now does so 5 ms apart. `ArchiveRetentionTest` deleted the first chunk of the newest checkpoint, which can
belong to an upload that a later one has replaced; it now removes those first.
