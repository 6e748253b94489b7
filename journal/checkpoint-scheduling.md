# When checkpoints run

## Problem

With 4 million keys and 40 million timers at 150,000 events/s, p50 was 4.5 ms but p99 was 137 to
215 ms, in six runs on an idle machine. We had blamed GC pauses and cold reads. Packing the ordered
rows (`ordered-rows.md`) shortened the longest pause from about 70 to 50 ms and left p99 where it was.

A CPU profile cannot show a burst. Temporary log lines for every round, fsync and checkpoint above
30 ms did: all 36 replicas wrote their checkpoints within 2 s, every 11.7 s. Each takes 220 ms of CPU,
so 8 s of work landed on 8 cores that were already busy. Rounds with 2 ms of CPU took 30 to 60 ms.
The replicas of a partition apply the same entries, and partitions fill at almost the same rate, so
nothing ever moved them apart. A checkpoint that was due to memory counted as urgent and skipped the
node's queue.

## Options

| option | verdict |
| --- | --- |
| A lower OS priority for the threads | Not built. Java cannot set it without privileges or native calls, and a starved checkpoint stalls its partition |
| Always one checkpoint at a time per node | Not enough by itself: at saturation twelve checkpoints take almost the whole interval |
| **One at a time, but at once if the next half of the memory is half full; and a different first threshold for each replica** | Chosen |

The first threshold sets a replica's phase, which later checkpoints keep.

| `--keys 4000000 --timers-per-key 10 --rate 150000` | p50 | p99 | p99.9 | worst 10 s p99 |
| --- | --- | --- | --- | --- |
| before, 70 s | 6.4 | 196 | 295 | 265 |
| after, 90 s | 8.7 | 45 | 72 | 61 |

These are single runs in ms on a busy EPYC (family 26). Two to four checkpoints now end in every
second. The median rose because one is almost always running. The queue and the phase were not
measured apart.

## Compactions

Two runs of 15 minutes then still had a worst window of 246 and 288 ms. CPU time by thread, every 4 s,
showed the same pattern one level down. Every partition reaches its eighth file in the same round of
checkpoints, so compaction used no CPU for 70 s, and then 2.8 of the 8 cores for 20 s.

| option | compaction's cores, in 4 s samples | worst 10 s p99, ms | load average |
| --- | --- | --- | --- |
| before | 0 to 2.9 | 147 | 40 |
| compaction threads at nice 19 | not sampled | 105 | 83 |
| `suggestCompactRange` at a different checkpoint for each partition | 0 to 2.9: the Java method had no effect | 43 | 16 |
| **a trigger of one file at that checkpoint** | 0.2 to 1.3 | 38 | 13 |

These are single runs of 90 to 100 s, and the last had the JVM's default inlining. The third row is in
effect the first on a quieter machine, so we put most of the miss down to other work on the host, and
the latencies cannot rank the options. We chose by the peak of all threads, which fell from 7.1 to 6.1
cores once compilation had ended. The lower priority was dropped because it would starve compaction at
saturation. The early compaction happens once in a process's life, and later ones keep its phase.

The last two rows also load a checkpoint's rows 32 at a time, so that their cache misses overlap. The
checkpoint threads went from about 0.85 to 0.65 cores.

That did not meet the goal. A run of 15 minutes, with the other cores almost idle and 1% of steal, had a
worst window of 323 ms, a p50 of 19 ms and 43.5 µs per event, against 38 ms, 8 ms and 38 µs in the table's
last row. So other work on this machine does not explain the miss. We did not profile that run. In an
earlier profile, workers had 56% of a node, checkpoints 16% and the event loop 17%. The nodes need over 80%
of their cores, and a compaction's output grew by a sixth within the first four minutes.

## What the long run showed

We then watched a whole run, second by second: slow commits, pauses, fsyncs and CPU by thread. Pauses
stayed below 40 ms. Two things explained the slow windows.

- **The read cache emptied itself.** Rows grow and move, so after about five minutes the leaders' caches
  passed their limit, and each was replaced by its last checkpoint's rows. `RocksDB.get` went from under 1% to
  8% of a node, and the workers from 3.2 to 4.3 cores. No run of 100 s could show that.
- **Slow commits came in the seconds in which checkpoints and compactions took about three cores.**
  Staggering had removed the herd, but a compaction still took a whole core for 1.5 s, and chance lined them up.

Single runs on an EPYC whose other 16 cores ran fault scenarios. Each row adds to the one before.

| change | seconds | p50 | p99 | worst 10 s p99, ms |
| --- | --- | --- | --- | --- |
| before | 600 | 14 | 71 | 237 |
| The cache frees its oldest slab; a checkpoint's sort skips the keys' common prefix | 400 | 13 | 60 | 94 |
| RocksDB's self-tuning rate limit, from 12.8 to 256 MiB/s | 170 | about 9 | not read | 52 |

The sort had been 3.6% of a node; its change was not measured apart from the cache's.

- **A lower priority** (nice 12 for both kinds of thread, in the first row's last 150 s) left the slow
  seconds in place. We had expected it to remove them, and did not find out why.
- **Limiting a checkpoint to half a core** was built but never run, since the rate limit seemed to leave nothing to gain.
- **The limiter alone starved compaction** where that is the bottleneck. With state ten times the caches,
  82,000 events/s fell to 68,000 and the p99 doubled. It gains only 5% per step, and returns to its minimum
  after one step without demand. A checkpoint that finds too many files now sets the highest rate: 98, 91 and
  93 thousand against 94 and 85 without any limit, with a threshold of 9 files. It is 16 now, so that
  partitions that are due together can wait for their turn.
- **The early compaction is gone.** The limiter does its job, and it ran after every start, when CPU is scarcest.

A run of 15 minutes with all of this had a p99 of 69 ms, but a worst window of 389 ms. A fault scenario and
then the test suite used the same disk. In each second with over 100 slow commits, fsyncs of over 25 ms hit
two or three nodes, and 1.6 cores or more were idle. That pointed to the disk.

It was not the whole cause. With the disk to itself, and the simulator on the other 16 cores, commit `2d8ec4a`
had a p50 of 22 ms, a p99 of 105 ms and a worst window of 192 ms, at 44.7 µs per event. Compaction stayed near
0.9 cores, except for 1.8 during the first round, when all partitions were due together. Most slow seconds
were now those in which checkpoints took 1.5 to 2.4 cores. So the run of 170 s had misled us.

## Pacing checkpoints

`experiments/paced-checkpoint` makes a checkpoint sleep for as long as it has worked, until it is urgent. Single runs
of 420 s, while short benchmarks used the other cores and the same disk:

| variant | p50 | p99 | worst 10 s p99, ms | µs per event | most commits over 50 ms in a second without a slow fsync |
| --- | --- | --- | --- | --- | --- |
| **unpaced** | 12.0 | 55 | 115 | 39.8 | 53 |
| paced | 12.5 | 52 | 98 | 40.3 | 13 |

We did not keep it. The host was faster than in the previous run, checkpoints rarely took over 1.6 cores, and the
worst seconds of both runs had slow fsyncs. The disk's counters, sampled every 100 ms in the unpaced run, showed why:
the file system is mounted with `discard`. While it discarded 1.4 and 5 GB, which we attribute to the other benchmarks'
deleted directories, flushes fell from about 2,500 to 250 a second. A burst of 370 MB, the size of a compaction's input, delayed
47 commits past 50 ms and none past 100. RocksDB can limit its rate of deletion; that is untried.

Review also found that the measured variant slept for an unbounded time after a pause of the process. The patch limits
a sleep to 2 ms.

Unpaced, and for the first time since the rate limit with the whole machine to itself, `1bfa304` then ran 15 minutes with a worst window of
83 ms. In its slowest second, the host withheld 1.4 of the nodes' cores.
