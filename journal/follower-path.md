# The followers' path

## Problem

`fleet` with 4 million keys took about 22 µs per event, and twice the rate needs 15. This file covers the work that three replicas
repeat, or that runs in the background. The table has the shares of a saturated run of `7d377795`, scaled to 22 µs. Other work overloaded that
machine, so the run reached only 127,000 events/s, with a firing per 13 events. That overstates timers and all fixed costs.

| stage | µs per event | floor |
| --- | --- | --- |
| Followers: decompression and parsing | 0.36 | 0.35 |
| Followers: finding, prefetching and patching point rows | 1.31 | 0.33 |
| Followers: ordered rows | 0.79 | |
| Leader: ordered rows, and RocksDB's iterators | 1.24 | |
| Reads in advance, with their threads' wake-ups | 1.44 | 0.5 for all reads |
| Handlers' reads | 0.36 | |
| Checkpoints, before any compaction | 0.82 | 1.4 with compaction |
| Log | 1.03 | |
| Garbage collection | 1.23; 0.41 in another run | |

An event causes 0.42 changes of ordered rows, and each took about 1 µs on each replica.

## Method

[`FollowerReplay`](../experiments/follower-designs/README.md) applies the recorded log of one partition to a real store. The variants ran side by side on a
busy machine, whose speed varied by a fifth. So the table divides each stage by the decoding of the same run, which hardly changed and took about 250 ns.

## Changes

| change, with those above it | apply ÷ decode, two runs | checkpoint bytes per record |
| --- | --- | --- |
| None | 4.52, 4.56 | 129 |
| `PageDirectory` instead of a `TreeMap` of pages; no array before a page's first large value | 4.24, 4.27 | |
| Patches change the cached row in place, a word at a time; rows are prefetched in a loop of their own | 3.86, 4.01 | |
| One table of ordered rows per tag | 3.61, 3.68 | |
| Main rows get segments of their own | | 114 |
| Rows are compressed with matches of 8 bytes instead of 16 | | 103 |

- **In place.** A patch runs in the slab up to its first hunk that changes a length, and the rest takes the copying path. Moving the row's tail at each such
  hunk would be quadratic.
- **Own segments.** A bulk load mixed main rows with values that never change. Their dead bytes stayed, and used up half of what the
  collection tolerates, so it copied young segments.
- **Shorter matches** cost less than we could measure in the replay. In a cluster's profile, the compressor rose from about 0.15 to 0.35 µs. We kept
  them, because disks saturate before the CPUs do on the machines that we tried.

These changes act outside the replay:

| change | effect |
| --- | --- |
| Small loads run on the worker until a read waits for the disk (`RowLoader`) | Idle scan threads fell from 0.30 and 0.46 µs to 0.14. The simulator's `fired-timer` has 9% less latency |
| The read-ahead of an index doubles up to 16 KiB | RocksDB's iterators fell from 0.29 to 0.06 µs, in a run with a quarter of the firings |

### A bulk load evicted the main rows

The cluster made 0.26 reads in advance per event, by our estimate from its profile, where bundles explain 0.07. The replay had no such misses until its
checkpoints took time. Changed rows cannot be evicted, and the active and the frozen ones could each take half of the memory. The preload's large values therefore
displaced most main rows, which returned one read at a time.

A checkpoint now starts once the other changed rows fill half of the memory that main rows leave, but at least an eighth of it. These are the reads of main rows per record, in
consecutive checkpoint intervals after the preload:

| | a checkpoint lasts for | reads |
| --- | --- | --- |
| Before | 27 MB of log | 0.18, 0.04, 0.02 |
| After | 27 MB | 0.12, 0.02, 0.01 |
| After | 18 MB | 0.03, 0.008, 0.005 |
| After | 9 MB | 0.002, 0.004, 0.004 |

The first version had no margin for the main rows, and still lost half of them in a unit test: each evicted slab raised the threshold. We had blamed the slabs' age,
which counts slabs instead of bytes; counting bytes changed nothing.

That series used a variant of the replay that delays each checkpoint. The rule helps only while checkpoints keep up; stalling the input for the cache's sake was not tried.
In one cluster, a counter then showed that a node read 1% of its main rows from the store, and all reads in advance fell from about 1.1 to 0.4 µs.

The rule has two costs. The preload writes more checkpoints, so RocksDB's first compaction comes earlier. And once main rows fill 60% of the cache, large values that
change repeatedly are written up to four times as often. We did not measure the latter.

## Results

`bin/bench --workload fleet --keys 2000000 --server-jvm-option=-Xmx4g --server-cores 0-7 --client-cores 8-15 --read-back-interval 2000 --rate max --nominal-rate 350000 --duration 25`,
in three alternating, verified runs on an otherwise idle virtual machine. The second commit has all changes above.

| | `1312b2b8` | `c6e87c59` |
| --- | --- | --- |
| Events/s | 285,192; 310,164; 345,122 | 367,626; 345,305; 383,782 |
| CPU per event, µs | 27.7, 25.4, 22.7 | 21.4, 22.6, 19.8 |
| Commit p99, ms | 1,160; 662; 501 | 313; 496; 270 |
| Disk bytes per event, while the log's segments are first filled | 1,795; 1,661; 1,545 | 1,455; 1,504; 1,404 |
| The vCPUs' wait for their host, s | 4.8, 5.6, 5.1 | 1.6, 1.7, 2.1 |

**The medians' difference of 4 µs overstates the gain.** The host became faster during the series, and the threads of the services, which did not change, also took a tenth less.
The profiles and the replay explain about 2 µs, against a goal of 3.5. With 4 million keys, two runs on a busy machine wrote 1,092 and 1,117 disk bytes per event, against 1,160.

## Replicas that do not apply

An earlier prototype whose followers discarded their entries had gained up to 4.5 µs, and could not fail over. We measured what complete designs would add, with
[prototypes](../experiments/follower-designs/README.md) of their parts on the recorded log. The figures are per record and replica, from three checkpoint intervals of 590,000 records.

| design | CPU, µs | peer bytes | work per partition before it can lead |
| --- | --- | --- | --- |
| **It applies every entry, and writes its own checkpoints** | 1.5, 1.7, 1.9 | 269 | One tick's entries |
| It installs the leader's checkpoint files | 0.10, 0.10, 0.11, without indexing them | 269 + 104 | Up to 1.4, 1.2, 1.6 s, with a cold cache |
| It only logs, and installs a snapshot once per retention of 4 GiB | 1.5 to 1.7, at both ends together | 269 + 310 | Up to twice that, or more |
| It applies lazily, an interval at a time, without a cache | 2.8, 2.5, 3.3 | 269 | As for checkpoint files |

- **Both followers install checkpoints.** That saves about 3.2 µs of 21. A failover then takes 0.7 s on average, and each survivor has two such partitions. The goal is 300 ms.
- **Only the third replica does.** That saves 1.6 µs, and a third of the rows' memory, for 19% more peer traffic. It is the best of these, and we did not complete it.
  Raft elects the replica with the longer log, which is the third about half of the time, so each such failover needs a second election. The replicas would have to share
  their segments' numbers, live rows and RocksDB files, and start again from a snapshot whenever the sender changes. Splits, restores and repairs all
  assume that any replica can lead, and the simulator's store has no files.
- **The third replica only logs.** Its snapshots cost what applying does. Without them, the state has two copies instead of three.

We also ran the third replica without any rows or snapshots, as the upper bound of the last two. One verified run of each, with 1 million keys and heaps of 1,120 MiB on a busy machine,
took 24.7 µs per event against 25.7. Followers, checkpoints and garbage collection took 3.9 µs against 6.0.

We keep followers that apply.

## Three times the keys

`fleet` with 12 million keys on heaps of 4 GiB should reach 60% of the rate of 4 million. We ran it at a quarter of both: one verified run of 22 s each, on a busy machine, with `c6e87c59`'s changes.

| keys | events/s | CPU µs | of that, reads of rows | of that, checkpoints |
| --- | --- | --- | --- | --- |
| 1 million | 286,778 | 25.7 | 0.8 | 1.3 |
| 3 million | 189,619 (66%) | 40.1 | 6.5 | 4.7 |

The page cache held all files. Half of the checkpoints' time finds each row's predecessor in the index's file, with a read per row; one sorted pass could replace those reads, and was not built.
With these small heaps, each node had up to three full collections of about 150 ms. The runs with 4 million keys and 4 GiB had none.

## What failed

| attempt | result |
| --- | --- |
| A buffer of 64 KiB of writes per table, applied at the next read | 3.39 and 3.58 against 3.61 and 3.68: about 40 ns. We had expected a batch to share its cache misses, but 200 producers' checksums go to 200 pages. Not kept |
| Pages of 32 rows | 3.86 and 3.95 against 3.86 and 4.01 |
| Followers parse an entry once, and keep a list of its changes | About 3% of decoding and applying in six runs, which is within their noise |
| No search for matches | 112 bytes against 114, so matches of 16 bytes had saved nothing on main rows |

| not built | reason |
| --- | --- |
| Followers collect ordered rows unsorted until the checkpoint | A new leader would first sort up to 250,000 changes per partition, about 0.1 s |
| Followers change a bundle without reading it | The checkpoint or the leader would need the same read |
| Followers skip the records' descriptions, which are 45% of an entry | In a block of their own, emits lose their matches with the events |
| Zstandard for the log | An estimated 2 µs for 240 disk bytes |
