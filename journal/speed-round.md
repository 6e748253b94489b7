# Cheaper nodes at low and at full load

## Before

Three alternating runs of each commit, with the command of [the time breakdown](time-breakdown.md#three-nodes-on-8-cores), on an otherwise idle 32-vCPU AMD EPYC. All were verified, and
had the profiler on. `75372526` is the release with [the first bug fixes](cost-of-fixes.md).

| saturated `fleet`, three nodes on 8 cores | the release, `103c1311` | `75372526` |
| --- | --- | --- |
| Events/s; the limit is 1,350,000, at 5.9 µs | 295,762; 269,624; 326,858 | 350,158; 273,458; 406,355 |
| CPU per event, µs | 25.1; 27.8; 22.9 | 22.0; 27.8; 19.1 |
| Events per firing | 22.1; 20.3; 24.5 | 26.3; 20.5; 30.5 |
| Host wait, s | 237; 86; 33 | 15; 35; 2 |
| Preload, s; the limit is about 29. Half, 90% and the last partition finished within the same second | 95; 74; 82 | 67; 61; 58 |
| Saturation: half, 90% and the last node finished after, s | 70.3 in all | 70.3; 70.2; 69.8 |
| A request's p50, ms | 141; 159; 128 | 125; 125; 105 |
| A request's p99, ms | 633; 689; 574 | 463; 1,670; 392 |
| Computing, % of the 8 cores | 80; 83; 84 | 86; 84; 86 |
| Sending; disk; waking, % (medians) | 3; 3; 4 | 3; 3; 4 |
| Idle, % | 7; 7; 6 | 4; 6; 4 |
| Threads that wait for a core | 14.6; 13.7; 12.7 | 13.4; 13.5; 12.4 |

There is no tail: the nodes are busy. The partition with the busiest hub runs 11% of the invocations, and has the longest queue.

**The machine varies more than the commits do.** One commit took between 19 and 28 µs, while no stage's share moved by more than about two points. The stages of the two commits agree
within a point too, apart from checkpoints and one run's disk time, so the bug fixes cost nothing visible here, and the higher median is no gain. Shares of a profile and counts are therefore the evidence for small changes.

For 60 nodes, [the existing run](million-events.md#sixty-nodes) is the table: 25% computing, 42% sending, 12% stolen and 17% idle.

## After

The same command, with `3d97b67a`, alternating. **`timer-storm` ran beside every run,** on the other 16 cores and the same disk, to save time. That was a mistake for the storm, whose p99 it disturbed.

| saturated `fleet`, three nodes on 8 cores | `103c1311` | `3d97b67a` |
| --- | --- | --- |
| Events/s; the limit is 1,350,000 | 291,676; 339,935; 370,476 | 337,658; 369,186; 346,012 |
| CPU per event, µs | 26.2; 22.9; 21.0 | 22.8; 20.3; 21.8 |
| Events per firing, which should be 27 to 33 | 21.9; 25.5; 27.8 | 25.3; 27.7; 26.0 |
| Host wait, s | 65; 7; 5 | 21; 1; 11 |
| Preload, s, for half, 90% and the last partition alike | 81; 74; 72 | 70; 65; 69 |
| Saturation: half, 90% and the last node finished after, s | 69.7 to 70.5 | 69.7 to 70.2 |
| A request's p50, ms | 140; 129; 116 | 134; 120; 125 |
| A request's p99, ms | 729; 452; 428 | 361; 330; 426 |
| Computing, % of the 8 cores | 83; 87; 88 | 87; 85; 84 |
| Sending; disk; waking, % (medians) | 3; 3; 4 | 3; 3; 4 |
| Idle, % | 4; 3; 2 | 3; 5; 6 |
| Threads that wait for a core | 14.9; 14.0; 13.3 | 13.4; 11.9; 12.1 |
| Event JSON; garbage collection; event loop, % of the profile (medians) | 6.3; 2.4; 4.9 | 4.0; 1.7; 6.1 |

The median is 1.02 times the release's, inside its range: **no gain at saturation is shown.** Decoding and collection lost three points, and the event loop gained one. There is still no tail.
[Sixty nodes](sixty-nodes.md) has the table for separate machines, and [the manual](../docs/performance.md) the runs behind the other rows.

| target | required | result | |
| --- | --- | --- | --- |
| 60 two-core nodes | 50% busy; 100 ms | 43%; 73 ms, without the archive | Met |
| CPU per event at 150,000/s | 28 µs | 33.8, from 42.3 | Missed |
| Sustained rate | 300,000/s | 15 of 30 windows within 100 ms; one run, and none of the release | Missed |
| First 10 s after a bulk load | 200 ms | 1,553 ms, from 1,643 | Missed |
| `timer-storm`, new producer | 250 ms | 172 ms, from 400; 161 at `632f09b0`. Two of three runs beside a saturated cluster missed | Met in two runs without that load |
| Outage of 30 s | 35 s | 79 s for both; one run each | Missed |
| Saturation | 1.25 times | 1.02 | Missed |

## What each change gained

| change | its own gain | its cost |
| --- | --- | --- |
| [Commit rounds](commit-rounds.md) | 39 to 29 µs at 150,000/s with 500,000 keys, in one run | 8 ms of the p50. Simulated messages take 26% longer |
| [The write schedule](write-schedule.md) | 253 to 158 µs at 2,500/s per node, and 77% fewer client segments | 13 ms of a commit's p50, and 31 of an emit's |
| [Less polling, and fewer awake workers](thread-wake-ups.md) | About 10 µs at 2,500/s per node; 0.5 µs at 150,000/s | A blocked worker delays another partition by up to 4 ms |
| [Storage and collection](storage-costs.md) | 0.3 µs of collection, and smoother checkpoints | 22 disk bytes per event |
| [Plain properties and deltas](plain-properties.md) | About 4% of the profile | |
| [The HTTP path](http-costs.md) | With the others, 22 and 25% more events/s in the two undisturbed rounds | |
| [Light senders](light-senders.md) | With the others, the `timer-storm` row | The other producers' p99 was 76 ms against 55. Beside a saturated cluster it was 272, 510 and 832 against 73, 425 and 433 |

Possible costs that are not settled: one hot key was 6 and 1% slower, small closed loops 2 to 6%, and the p99 of saturated messages twice as high, in the two undisturbed rounds.
Single failovers on a busy machine took 562 ms against 443, and 165 to 305 against 108 to 148. On 32 idle cores, four alternating runs of
`bin/bench --workload fleet --keys 100000 --rate 30000 --warm-up 12 --duration 8 --kill-at 14` took 534, 219, 221 and 220 ms at `bbfde055`, against 197, 297, 180 and 171 at `75372526`. The medians differ by 32 ms, which is within the earlier range.

## What stands in the way

| row | measurement | what to try |
| --- | --- | --- |
| 28 µs | Workers take 21 µs, the event loops 6, the log 2 and checkpoints 2. The loops take 2 at saturation | Clients that write once per commit round (`experiments/write-schedule/interval-by-batches.patch`). Its trial builds failed twice on an unset property, so it is unmeasured |
| 300,000/s | The nodes use 89% of the cores, so any burst queues. The slow windows were not traced | A lower cost per event |
| First 10 s | Over the first 25 s, RocksDB's compaction of the load takes 4.4 to 4.9 µs per event, and the C2 compiler 2.1 to 2.3 | We had studied only [the compiler](jit-options.md), with 1 million keys, which hid the compaction. Pace it like the checkpoints |
| Outage | The nodes are CPU-bound throughout, and reach the live rate only after 22 s; C2 takes about 60 core-seconds | Compiled code at the start |
| Saturation | The profile is flat, and one commit varies by 45% with the host | [The earlier obstacles](time-breakdown.md#what-stands-in-the-way) remain. Generated codecs and deltas from writes were not built |
