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
