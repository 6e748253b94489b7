# Tuning the main job

## Roofline

The goal of 500,000 events/s on 8 cores leaves 16 µs of CPU per event for three replicas. The floor
is what the workload forces; the last column is from a profile at 300,000 events/s (19.7 µs per
event, on a busy machine, between checkpoints), so its rows are larger than on an idle one.

| per event | floor | why | profile |
| --- | --- | --- | --- |
| Handler, mostly four JSON operations | 3 µs | Jackson alone, measured | 5.7 µs |
| LZ4: compress once, decompress twice | 1.5 µs | about 750 bytes at 600 MB/s and 3 GB/s | 2.0 µs |
| Rows: one read, three writes | 0.5 µs | eight cache misses of 339 ns, overlapped | about 2 µs |
| Admission, record and emit | 0.5 µs | a guess: copies of about 2 KB | about 2 µs |
| Checkpoints | 1.7 µs | 1 million rows at 5 µs on three replicas, per 9 million events | not in this profile |
| Calls, for 1% of events | 0.3 µs | 31 µs per HTTP call | 0.9 µs |
| Wake-ups, sockets and fsyncs | near 0 | per batch, and batches grow with load | about 6.5 µs |
| **Sum** | **7.5 µs** | | |

- **Disk.** About 235 bytes per event and replica, so 350 MB/s at the goal. Until the log has reached
  its retention, filling new segments doubles that, and the disk gives 450 to 675 MB/s.
- **Wire.** 200 bytes in, twice 235 to the followers, and 130 out: 400 MB/s at the goal.
- **System calls and wake-ups.** A batch costs about 230 µs in the log alone. At 300,000 events/s the
  three nodes made about 2,800 fsyncs/s. At 100,000/s, batches are small and an event costs 37 µs.
  That CPU would be idle otherwise, so we did not add a delay to save it.
- **Allocation.** 9.3 KB per event over the three replicas, 38% of it in Jackson. Collection takes 1%
  of the CPU.

The lowest cost seen was 10.2 µs per event (465,000 events/s on five cores, with 6 partitions). What
separates that from the floor is mostly the per-batch cost and Jackson's method handles.

## Each change by itself

`bin/bench --rate max --warm-up 15 --duration 25 --senders 1`, with the nodes on five cores and the
client on three, old and new alternating on one 8-core virtual machine per row. Rows are not
comparable with each other: these machines differ by up to a factor of two. Thousands of events/s.

| change | before | after | median gain |
| --- | --- | --- | --- |
| Fixed, pre-touched heap in huge pages (by JVM options) | 252, 270, 231 | 324, 304, 311 | 23% |
| Log retention of 4 GiB for 1 GiB, and a larger row budget (by settings) | 249, 281, 288 | 356, 366, 360 | 28% |
| No tombstones for short-lived rows, one checkpoint at a time, and that row budget (one commit) | 216, 233, 244 | 305, 287, 286 | 23% |
| Prefetch the rows of a batch | 351, 275, 324 | 368, 317, 353 | 9% |
| Compress large entries on the event loop (`hub`) | 107, 128, 127 | 127, 137, 140 | 8% |
| Keep checkpointed rows cached (4 million keys, 40 million timers; with the 4 GiB heap's options) | 120, 130, 125 | 199, 176 | about 50% |
| Followers apply once per tick | 348, 234, 351 | 248, 298, 374 | none; reverted |

The first row explains the baseline's collapse. On these virtual machines the first touch of a page
is very slow, and G1 kept growing the heap under load, to 20 GiB for three nodes.

Applying once per tick was meant to save two wake-ups in three. At 100,000 events/s the cost stayed
at 36.9 against 36.8 µs per event. Our guess is that cheaper batches just become smaller ones.

## Warm-up

This was the surprise. Fifteen seconds after a restart under load, the JIT compiler had 46% of the
nodes' CPU, and the timer storm, the return of leadership and every short benchmark suffered from it.
Thousands of events/s in consecutive 8 s windows of a new cluster, as the median of 12 machines:

| JVM options | 0–8 s | 8–16 s | 16–24 s | 24–32 s |
| --- | --- | --- | --- | --- |
| default | 70 | 146 | 210 | 250 |
| `MaxInlineLevel=9`, `InlineSmallCode=1000` | 73 | 188 | 245 | 268 |
| `MaxInlineLevel=6`, `InlineSmallCode=500`, `FreqInlineSize=150` (chosen) | 113 | 213 | 252 | 259 |

Once warm, the second row was within 3% of the default in eight pairs of runs. The third was not
compared when warm. We first adopted the second row and claimed that it doubled the first window,
from results of different machines; the complete table refuted that.

Tried without a clear gain: workers at a lower OS priority (about 15% in the first 10 s, nothing in
the fault scenarios, and the JVM warns unless it runs as root), more compiler threads (worse), two
workers per node, and a shorter delay before tier 3. [The timer storm](timer-storm.md) has the JDK's ahead-of-time cache.

Six partitions instead of twelve gave 7% more at saturation (median of nine pairs; six were wins).
Twelve stay, so that a cluster can grow.

## Later changes

Each has its own entry: [ordered rows](ordered-rows.md), [checkpoint scheduling](checkpoint-scheduling.md),
[one key's throughput](hot-key-throughput.md), [the timer storm](timer-storm.md) and
[batching across partitions](scaling.md).

## What is left

1. **A cold read costs 10 to 20 µs** in RocksDB. With state ten times the caches, reads and compaction
   take 60% of the CPU and the rate is 90,000 events/s. Moving the indexes out of the block cache did
   not change that figure (94,712 before and 90,118 after, single runs on a busy machine).
2. **Checkpoints and compaction** take 21% of a node with 4 million keys. Half of a checkpoint is one
   JNI call per row.
3. **The reduced inlining limits** cost a hot key 17%.
4. **A key that calls has a ceiling.** The busiest shipment gets 0.45% of `skewed`, and 1% of its
   events stop it for 20 ms plus two commits. Near 1 million events/s its inbox grows without bound,
   whatever the runtime does.
