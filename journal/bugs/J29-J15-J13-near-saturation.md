# J29, J15 and J13: backlogs near saturation

**Found by** benchmarks that a model ran: of [a zone's rebuild](../million-events.md#the-rebuild-again), [splits](../partition-split.md#measurements) and [the archive](../archive.md#cost).
One cause of J15 is fixed. The rest is open.

**Method.** `bin/bench --workload fleet --addresses ...` loaded separately started nodes with heaps of 1 GiB. A script sampled each thread's CPU time every 3 s.
Builds and tests shared the cores, at load averages of 30 to 210 on 32, so equal runs differ severalfold. Every run was verified, and no input failed.

## J15: a split

Three nodes shared four cores and one partition, with `--keys 60000 --rate 7000 --distribution uniform --large-value 4000`.

| | longest input, s | seconds whose inputs waited over 1 s | latest timer, s | the copy, s |
| --- | --- | --- | --- | --- |
| Before | 9.8; 1.7; 2.2 | 18; 4; 4 | 7.7; 1.2; 1.0 | 15; 13; 13 |
| Afterwards | 3.1; 0.5; 1.4 | 3; 0; 2 | 1.4; 0.6; 0.7 | 14; 10; 15 |

Without the large value, 28,000 events/s waited at most 0.8 s, before and afterwards.

**Cause.** During the scan, changed rows have a quarter of every other batch. Whenever they did not fit, the child counted as behind, and handlers were slowed, at a load that the copy could carry.

**Fix.** During the scan, handlers are slowed only once the keys of the changed rows take half of their memory. A row that changes again meanwhile is sent once.

**Cost.** A copy can hold 24 MiB of keys, within its existing limit. Under a load above the copy's rate, handlers are slowed after the scan instead of during it.

**Test.** `SplitLoadTest.scanDoesNotSlowHandlersWhileTheChangedRowsFitInMemory` had a latency of 792 ms, against its limit of 300. Its first version passed without the fix, and so revealed the first item below.

**Open.**

- Handlers wait at most 100 ms per batch, so that a silent child does not stop them. If every batch takes longer, they are not slowed enough, and the copy ends only when the load falls.
  `splitEndsUnderLoadAlthoughEachBatchIsSlow` is the expected failure. A longer wait would trade the split for a backlog of input; several batches in flight would avoid both, and were not tried.
- The remaining wait is at the copy's start. Thread dumps showed the parent giving part of its row cache to the child, and then a checkpoint. That share is half with one partition; we did not measure it with more.

## J29: a zone's rebuild

Six nodes had 24 partitions and 400,000 keys at 24,000 events/s. Two were killed, and each of the other four had one core. The rebuild started 25 s later.

| code | idle time before the rebuild | longest input, s | latest timer, s | the rebuild, s | moves |
| --- | --- | --- | --- | --- | --- |
| The product | 39%; 40% | 4.5; 9.5 | 3.4; 5.4 | 18; 18 | 25, and 5 for balance |
| [Even repair](../../experiments/rebuild-load/README.md) | 28%; 18% | 25.3; 19.9 | 20.6; 17.8 | 23; 21 | 25 |
| The same, with a paced receiver | 33% | 10.7 | 8.2 | 46 | 25 |

A sixth run of the product, with 300,000 keys at 16,000 events/s, had 4.0 s and 2.5 s.

**Causes.** The backlog starts in the rebuild's first seconds, when the nodes have no idle time left.

- The copies take about a quarter of a core, in the background and log threads, whether or not input waits.
- The optimizing compiler rises from under 10% of a core to between 20 and 39%. A node's runs per second can halve while its workers' time stays the same, which suggests that the first copy invalidates compiled code.
- Collections take up to 16%, and four of six runs had a full one.
- Saturated nodes shed to the one with idle time, which went from three partitions to eight within a second. The partitions then return.
- To save peers, the repair fills half of the survivors from 12 replicas to 23, and leaves the others at about 13. Moves for balance undo that afterwards.
  `ReplicaPlannerTest.lostZoneIsDividedEvenlyAndNeedsNoLaterBalancing` is the expected failure.

**Attempts.** The even repair gives each survivor 18, and the busiest of 60 nodes 8 peers instead of 6. Its runs were worse, but had less idle time to begin with, so they show neither gain nor harm. It was not adopted.
Pacing took over twice as long to restore the replicas, and left the first backlog. Next, repeat both on quiet cores.

An earlier fix ended [cascades of handovers](../starved-nodes.md#what-went-wrong-on-the-way) in a rebuild. Its other measurements were not kept.

## J13: an archive

Three nodes had one core each, and 300,000 keys at 24,000 events/s, measured from 10 s after the preload. Each row is one run.

| | longest input, s | latest timer, s | busy | workers | optimizing compiler |
| --- | --- | --- | --- | --- | --- |
| With an archive in a directory | 7.4 | 6.7 | 91% | 27% | 24% |
| Without | 20.4 | 20.1 | 84% | 28% | 23% |

**The backlog needs no archive.** In both runs, it grew after the preload, while the compiler took about a third of each core for the live traffic's code, as much as the workers.
That fits the original runs, which were draining a backlog from before their measurement. The archive's threads took about 5% of a core, and 12% during a checkpoint's upload, so they bring a node to its limit sooner.
With the archive, nodes also started 11 holds as saturated, against 4, and passed partitions among themselves; later waits of 5 to 6 s coincided with those. Nothing was changed.

## Why the other remainders have no deterministic test

The simulator gives each partition a worker of its own, and charges no time for compilers, collectors, checkpoints, copies or a log's replay. These bugs are competition for real CPU time, so they do not occur in it.
Charging such costs would test the numbers that we had chosen, and a test on real clocks would fail at random.

| bug | what takes the time | how to measure it |
| --- | --- | --- |
| J13, and J29's latency | The compiler, and the copies | As above |
| J15 on cold nodes | The interpreter and the compiler | [Growth under load](../partition-split.md#measurements) |
| K1 under overload | Dozens of saturated partitions that share a node's threads | `bin/bench overload` |
| CHAOS-F2 | [The compiler](../timer-storm.md#after-the-restarts-fixes) | `bin/chaos timer-storm` |
| J22, J24 | [The replay and the compiler](../startup.md#what-stands-in-the-way) | `bin/bench --kill-at`, with or without `--outage` |
