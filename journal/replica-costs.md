# What three replicas cost

## Problem

`fleet` with 4 million keys saturated at 18.5 µs and 1,097 to 1,125 disk bytes per event. Twice the rate of `57d229ee` needs about 16 µs, and the
limit is 1,100 bytes. The stored format was frozen. This continues [the followers' path](follower-path.md), with a profile of `8f080797`.

| stage, on all three nodes | µs per event | disk bytes per event |
| --- | --- | --- |
| Followers apply, with their reads | 2.25 | |
| Event loop | 2.0 | |
| Checkpoints | 1.2 | about 270 |
| LZ4 on the leader | 0.85 | |
| Log | 0.73 | about 805, and 35 for padding, parity and manifests |
| JIT compiler; garbage collection | 0.45; 0.31 | |
| Guards and the manifest's mirror, which poll | 0.3 | |

## Method

We recorded one partition's log as [before](../experiments/follower-designs/README.md), and attributed each compressed byte to its operation. Of 265 bytes per
record, the description takes 97, the patch 87, the emit 60 and the producers' checksums 12.

The machine was overloaded, and runs of `FollowerReplay` side by side differed by a tenth. So one JVM loaded each variant in a class loader of its own, and gave them the same
entries in turn. Two equal variants then differed by at most 4%. **No gain in the replay was confirmed on a cluster, whose runs differ by more.**

## Blocks of emits

An emit repeats the key and the id of its event. An entry had one block of emits at its end, and LZ4 refers back by at most 64 KiB, which is about 160 records. So
the busier a partition was, the worse its log compressed. These are bytes per record, after regrouping the recorded records and emits:

| records per entry | one block | blocks of 100 | **of 50** | of 25 |
| --- | --- | --- | --- | --- |
| 50 | 243.6 | | | 244.3 |
| 100 | 237.4 | | 237.7 | 238.2 |
| 150 | 246.2 | 241.2 | 238.6 | 238.3 |
| 300 | 250.5 | 241.2 | 237.3 | 237.0 |
| 600 | 250.3 | 240.7 | 236.7 | 236.3 |

A block now ends once its entry has grown by half of that window, if it has 4 KiB. Readers already accepted several blocks per entry. On a saturated cluster,
peer bytes per event fell from between 535 and 552 to 516, which is 30 to 50 disk bytes. The cost is one more ordered row per 60 emits, which we did not measure.

## Aligned writes

Segments were written in pieces of slightly under 256 KiB, for which Linux allocates many small folios. In a loop of writes and syncs, that took 0.51 and 0.61 ns
per byte, against 0.39 and 0.42 for whole multiples. In the replay, checkpoints fell from 323 to 292 ns per record and replica, and reads of rows from 83 to 74.

We had expected unaligned writes to be written twice after each sync. That is only 0.2% of the bytes.

## Shorter matches in rows

A main row of 247 bytes took 242 on disk, of which 20 are its header and footer. It is mostly random, and its few constant fields are short.

| shortest match; distance between probes | stored bytes | compression, ns per row | in the replay: checkpoint bytes; ns per record |
| --- | --- | --- | --- |
| 8; 8, as before | 242 | 117 | 88; 292 |
| 8; 4 | 230 | 212 | |
| 7; 3 | 227 | 239 | 83; 357 and 381 |
| **6; 2** | 207 | 438 | 78; 414 |
| 6; 1 | 203 | 617 | |
| 5; 2 | 205 | 433 | |

**This is a trade: about 31 disk bytes per event for 0.35 µs.** LZ4's acceleration offers the same rate in the other direction. We took it, because the blocks alone leave
no margin below 1,100 bytes. After 255 bytes without a match, the distance returns to 8, so random values cost what they did. The format is unchanged.

With all three changes, one verified run at half the size wrote 1,045 bytes per event: 2 million keys, heaps of 2,112 MiB and `log.retention = 2GiB`, saturated for 75 s.

## What failed

The first three are in [`prefetch-and-parse-once.patch`](../experiments/follower-designs/prefetch-and-parse-once.patch).

| attempt | result |
| --- | --- |
| Followers keep a list of an entry's changes, and prefetch bundles too | Decoding rose by 15 ns, and applying fell by 25 |
| An ordered row's page is loaded into the CPU cache before its search | 634 ns against 631 and 656 |
| Checkpoints prefetch each predecessor's offset, besides its slot | 381 ns against 357. With all rows in the resident index, a sorted pass would have no reads to save either |
| The compressor's table holds the matched bytes too | About a sixth faster, and 3 bytes larger per row |
| LZ4's high compression | 246 bytes for 2.7 µs, and 227 for 5.8, against 265 for 0.8 |

JVM options were compared on `experiments/leader-path`, in alternating turns. Equal processes differed by up to 2.5%.

| option | time, against the default |
| --- | --- |
| A young generation of 6 MiB, which fits the CPU's cache | 1.17. We had suspected that new objects miss the TLB |
| Allocation prefetches twice as far and twice as much | 1.04 |
| `-XX:UseAVX=2` | 1.00 |
| Higher inlining limits | 0.98 |
| No vectorization, less unrolling, no safepoints in counted loops | 0.98 |
| No compact object headers | 0.99 |
| `-XX:+TrustFinalNonStaticFields` | 0.94, and then 0.96 and 0.98 beside a second default at 0.975. It is experimental, and would apply to users' code |

## The compiler's time

The preload was about a tenth slower than that of `57d229ee`, which limited inlining. The JIT compilers took 2.5 to 3 of the 8 cores for its first 30 s.
Each JVM made about 3,650 optimized compilations, and no method had over 2% of the inlined bytecodes, so excluding a few would not help. That release's three limits
[cost 3 µs per event for good](startup.md#the-warm-up-and-the-inlining-limits), so we tried the one that stops C2 from compiling a large method again inside each caller.
On `experiments/leader-path`, in two series:

| option | C2's CPU time, s | time per event, against the default |
| --- | --- | --- |
| Default, which is `InlineSmallCode=2500` | 19.4, 18.3; 16.4 | |
| 1500 | 13.3 | 1.00 |
| **1000** | 12.3; 11.5 | 1.00; 1.02 |
| 600 | 7.8 | 1.05 |
| Fewer loop optimizations | 16.8 | 0.99 |

These are single verified runs on an otherwise idle machine, with three nodes on 8 cores:

| | default | 1000 |
| --- | --- | --- |
| `fleet` with 2 million keys: the preload, s | 39 | 30 |
| Its saturation for 25 s: events/s; µs per event | 419,245; 18.5 | 433,860; 17.9 |
| NDJSON with 100,000 keys, for 8 s after 15 s: events/s; C2's µs per event | 141,098; 28.8 | 305,614; 1.8 |

The difference at saturation is within the noise of such runs. No long run compared the two.

## Coalesced writes on one machine

[`WriteCoalescer`](million-events.md#coalesced-writes-and-a-rebuild) saved 12% of a node on separate machines, at response times above 20 ms. One build switched it every 7 s, on
`fleet` with 1 million keys at 150,000 events/s:

| writes per response time | commit p50, ms | call-free p99, ms | µs per event |
| --- | --- | --- | --- |
| Unlimited | 7.1, 7.3, 8.3 | 18.3, 18.4, 20.8 | 39.4, 39.3, 40.7 |
| 8 | 8.5, 8.4 | 20.5, 22.3 | 40.9, 40.5 |
| 4 | 8.9, 9.0, 8.9 | 22.3, 21.9, 23.0 | 40.9, 40.5, 40.8 |

**Here it costs 1.4 ms and saves nothing.** Batches therefore wait only while a node takes at least 15 ms to answer. That rule was tested, but not measured on a cluster.

Single HTTP events had a p50 of 2.2 and 2.0 ms at 500/s with coalescing, and 2.2 and 2.1 without. Saturated for 2 s at a time, on nodes that were still compiling, they
reached 73, 85 and 82 thousand per second, against 82, 85 and 87.

## What stands in the way

**Twice the rate on 8 cores.** The cores are 97% busy, and the profile is flat. A follower takes 1.0 µs per record in the replay, and a checkpoint 0.4. Their largest items are cache
misses and LZ4, and none of the attempts above saved 0.1 µs. [A third replica that installs checkpoints](follower-path.md#replicas-that-do-not-apply) would save 1.6 µs.

| not built | reason |
| --- | --- |
| Half as many checkpoints | It saves at most 0.5 µs and 100 disk bytes (estimate), and doubles what a restart replays |
| Checkpoints spread evenly over the log | They come in waves of 0 to 1.2 cores around a mean of 0.4, which may matter to the p99 near saturation. The first round would write more |
| Evicting applied entries before a young collection copies them | Copying is 0.06 µs, and reads of the journal's end would go to the disk |

**Twice that rate on 20 cores.** These are single verified runs of 15 s, with 2 million keys, `--senders 6 --in-flight 100000` and 12 cores for the generator. The vCPUs waited 19 and
27 s for their host during the last two, which also fired half as many timers again per event.

| server cores | partitions | events/s | unused cores; of those, waiting for the disk | the busiest partition's share of time in a worker | the leaders' commit time, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | 12 | 433,860 | 0.2; 0.1 | 72% | 56 to 78 |
| 20 | 12 | 385,986 | 10.7; 2.2 | 51% | 145 to 157 |
| 20 | 24 | 401,388 | 8.5; 2.0 | 39% | 142 to 153 |

No thread was the limit: an event loop took at most 0.4 of a core, and twice the partitions changed nothing. All partitions waited equally long for their commits, which points to the
disk that the three nodes share. They wrote 600 to 640 MB/s, of which over a quarter were the zeros of a log that had not reached its retention. **That is an inference, as we did not sample
the fsyncs, and a run with a full log may get further.** Twice the rate would need 900 MB/s, about 10 cores for the generator, and 95% of a core for the hub's partition (estimates).
