# What the state store and the followers cost

## Problem

Saturated `fleet` took 21 µs per event, [of which](time-breakdown.md) two followers took 2.9, three checkpoints 1.2, cold reads 0.7 and garbage collection 0.6. At 300,000 events/s,
the worst windows had a p99 of 150 to 330 ms. This continues [what three replicas cost](replica-costs.md).

## Method

**Unless a table says otherwise, its figures are from a busy machine**, whose speed varied by a factor of two within a minute.

- **The replay.** One JVM loads two builds in class loaders of their own, and gives both the same [recorded log](../experiments/follower-designs/README.md) of one partition, 90 KiB at a time in turn.
  Figures are thread CPU time per record and replica, for three checkpoint intervals of 650,000 records. Stages that a change does not touch differ by up to 5%.
- **The small cluster** has three nodes on three cores, 250,000 keys, heaps of 1,120 MiB and `log.retention = 1GiB`, at 35,000 events/s.

A replica took about 2.0 µs per record in the replay: checkpoints 30%, patches 25% with their look-ups, ordered rows 14%, decompression and parsing 14%, and cold reads 5%.

## The log's cache survived every collection

The 32 MiB of recent entries were ordinary objects, so each young collection copied them, and promoted 10 to 19 MB that died soon after. That garbage kept marking cycles and mixed collections going.

| option | verdict |
| --- | --- |
| A smaller cache | [Tried before](unlanded/threads.md#garbage-collection). Lagging followers and journal reads then go to the disk |
| A cache that shrinks, and grows at a miss | It is large under the overload in which pauses hurt most |
| Memory outside the heap | Its first use takes page faults, whereas the heap is populated at the start |
| **4 MiB of objects, and a ring buffer of the log's last bytes** | Chosen. The log's thread copies each batch into it, and an entry's address finds it, so no entry needs an object or a slot |

A checkpoint also kept two objects for each row of its open segment, up to 262,000. They are now one `long` each.

| small cluster, one run each of 240 and 60 s | before | after both |
| --- | --- | --- |
| Copied per collection, median MB | 36 | 11 |
| Pauses per node and minute; of those, mixed collections | 50; 17 | 30; 5 |
| Median pause, ms | 17.1 | 14.5 |
| The collector's threads, µs per event | 1.9 | 0.7 |

The ring holds the log's padding too, so a nearly idle node has fewer entries in it than before. An entry that is read from it costs a copy.

## The pause goal made pauses more frequent

What survives is mostly a fixed amount: requests in flight, and recent entries and emits. On busy cores, copying it takes over 20 ms, so G1 shrank the young generation to its minimum, which shortened nothing.
Each node of one saturated cluster had another goal, with 1 million keys and heaps of 1,120 MiB on three cores, for 40 s:

| `MaxGCPauseMillis` | eden, MiB | pauses | median; 90th percentile, ms | stopped in all, s | full collections in the preload |
| --- | --- | --- | --- | --- | --- |
| 20, as before | 56 | 104 | 51; 96 | 5.8 | 0 |
| **50** | 219 | 32 | 58; 85 | 1.9 | 0 |
| 100 | 268 | 26 | 55; 103 | 1.6 | 2 |

With such a heap, one node of three had a full collection in one of two other runs with the old goal, and in one other run with the new one.

These are single verified runs on an **idle machine**, with 500,000 keys and heaps of 4 GiB on eight cores. Each cell has 10 s of saturation, and then 10 s at 300,000 events/s, over three nodes:

| build | collector's threads, µs per event | pauses | median, ms | stopped in all, ms | p99 at 300,000/s, ms |
| --- | --- | --- | --- | --- | --- |
| Before this entry's changes | 0.50; 0.53 | 28; 28 | 20; 23 | 634; 661 | 1,014, in a wave of checkpoints |
| With them, but for the goal and pacing | 0.21; 0.21 | 29; 33 | 22; 13 | 637; 422 | 75 |
| **And a goal of 50 ms** | 0.23; 0.19 | 27; 23 | 20; 13 | 516; 287 | 81 |
| Three collector threads instead, and the old goal | 0.28; 0.18 | 52; 34 | 22; 10 | 1,159; 368 | 69 |

## Checkpoints came in waves

A partition is asked for a checkpoint once the log has grown by `log.max-replay` since its last one, so it keeps its phase. A bulk load checkpoints every few seconds, and leaves all phases together.
From then on, all three nodes wrote most of their checkpoints in the same quarter of each interval. At 300,000 events/s, that would take up to three of eight cores for seconds, beside a load that needs about six (estimate).
Each partition's rows also stayed frozen while it waited for its turn, and every change meanwhile copied its row.

| option | verdict |
| --- | --- |
| [Pacing](checkpoint-scheduling.md#pacing-checkpoints) alone | Not built. The last partition of a wave would stay frozen for most of an interval |
| A fixed phase per partition | Not built. A checkpoint for another reason either adds one, or loses the phase |
| A random threshold | Not built. Every checkpoint comes early, for good |
| **Earliest deadline first, at equal distances** (`CheckpointSpacing`) | Chosen. Only checkpoints whose deadlines are too close start early, and their next deadlines are then apart |

In the small cluster, the checkpoint threads of all nodes took up to 0.60 of a core in a second before, and 0.29 after.
The first round after a bulk load comes early by three eighths of an interval on average. `CheckpointSpacingTest` counts the requests of 1 to 120 partitions. Checkpoints that full memory causes are not spaced.

### Pacing

One checkpoint still takes a whole core for a quarter of a second, and three nodes on one machine may coincide. `CheckpointPacer` holds it to a third of a core by its thread's CPU time, so a thread that waits
for a core pauses less. It stops pausing once memory, a low disk, another checkpoint, a change of leader or the replica's removal needs its end. Its pauses take at most a sixteenth of the time since the
partition's previous checkpoint, and 2 s, so a bulk load has almost none. Ordered rows are written without pauses.

One verified run each on an **idle machine**, at 300,000 events/s on eight cores, with 800,000 keys, 6 partitions and `log.max-replay = 1GiB`:

| | p50, ms | p99 of two windows, ms | µs per event; of those, checkpoints |
| --- | --- | --- | --- |
| Spaced | 48.9 | 1,136; 129 | 20.8; 1.0 |
| **Also paced** | 23.4 | 66; 59 | 23.2; 1.1 |

**That is weak evidence.** The first run began its measurement with a backlog from the warm-up, which also enlarged its batches, and its vCPUs waited 2.1 s for their host against 0.6.
On the busy machine, a build that switched pacing every 20 s showed nothing: seconds with and without a checkpoint had equal latencies, with maxima of about 360 ms, for a reason that we did not find.

Pacing keeps rows frozen three times as long, so more changes copy their row. A snapshot may wait up to 2 s longer for its checkpoint. We measured neither.

## Patches

Each patched key was copied once, hashed three times and looked up through two buffer objects. A third of the patches change the length of the row's head, and took the copying path.
Keys now stay in the entry with one hash (`PointKeyBatch`), and a value moves within its row's slack.

| ns per record | before | after |
| --- | --- | --- |
| Applying | 1,003; 887; 971 | 835; 765; 844 |

## The search for matches

Most matches of a main row were the high bytes of its timers, and saved two bytes each. One process per variant compressed 120,000 rows of 249 bytes:

| shortest match; distance between probes | stored bytes | ns per row |
| --- | --- | --- |
| 6; 2, as before | 219 | 530, 540 |
| 6; 3 | 219 | 445, 351 |
| **6; 4** | 223 | 214 |
| 8; 4 | 226 | 150 |
| Probes only at the offsets where sampled rows had long matches | 225 | 220, beside 354 for the first row |
| The second of two searches, while one row in 64 shows that it loses under a tenth | 232 | 295, beside 582 |

8; 4 misses most constant fields of 8 bytes, which other applications have. In the replay, whose rows have more such matches, checkpoints fell from 587, 629 and 626 ns to 487, 463 and 547,
and wrote 92 to 98 bytes per record instead of 86 to 89. **That is a trade of about 22 disk bytes per event for 0.35 µs.**

## What failed

| attempt | result |
| --- | --- |
| [Slotted pages](../experiments/storage-costs/README.md) of ordered rows, with four key bytes in each slot, and no search of a directory with one page | Applying took 1,143, 782 and 1,098 ns against 1,162, 794 and 1,111. We had blamed the moved bytes and the search's cache misses, but a change of a table with one page takes 400 ns in both designs |
| Time slices of 0.1 ms for the collector's threads (`sched_setattr`), which Linux lets preempt others on waking | Median pauses of 19.9 ms against 18.4, in six alternating windows each of the small cluster |
| The same for event loops, log and service threads; and with `SCHED_BATCH` for checkpoints and compilers | The log's threads waited a sixth less for a core, and workers a third more. Median windows had a p99 of 74 and 74 ms, against 64 and 100 for the two variants above |
| A first loop that touches only the first cache line of each prefetched row | Applying took 484, 562 and 807 ns against 484, 569 and 827 |

We also suspected that new objects evict everything else from the CPU's caches and the TLB. On `experiments/leader-path`, in 200 alternating turns, a second default took 0.99 of the first one's time:

| option | time |
| --- | --- |
| Allocation prefetches with `prefetchw` instead of `prefetchnta`; and twice as far | 1.01; 1.00 |
| No allocation prefetches | 1.01 |
| No transparent huge pages | 1.02 |
| `-XX:+UseFastStosb` | 0.99 |
| The parallel collector, for its cheaper barriers | 0.97. It collects the old generation in one pause |

| not built | reason |
| --- | --- |
| Reusing the files of dead segments | A loop of writes and syncs took 0.18 ns per byte instead of 0.43, and 0.08 for the deletion. That is 0.09 µs per event, for files that purges and a low disk must know |
| Direct I/O for segments | 0.25 ns per byte, and a restart would read its rows from the disk |
| Followers keep young ordered rows in a hash table, where most are deleted again | An estimated 0.16 µs per event, and less with large entries |
| The leader logs a bundle that it had to read, so that followers need not | An estimated 0.25 µs, for a new operation in the log. A plain write would only move the read to the checkpoint |

## What stands in the way

By the replay and the idle machine's figures, these changes save about 0.9 µs of 21: 0.27 on followers, 0.35 in checkpoints and 0.3 in the collector. **No cluster confirmed that sum**, since equal runs differ by more.
A follower still takes 0.8 to 1.3 µs per record, by the machine's state, against a floor of 0.17. It is spread over LZ4, the rows' cache misses, ordered rows and cold reads, and none of the attempts above
saves 1% of an event. Only [a replica that does not apply](follower-path.md#replicas-that-do-not-apply) would save more.
