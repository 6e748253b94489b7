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
