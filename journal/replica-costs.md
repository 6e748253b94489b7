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
entries in turn. Two equal variants then differed by at most 4%. **No gain in CPU time below was confirmed on a cluster, whose runs differ by more.**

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

## The preload

The preload is about a tenth slower than that of `57d229ee`. The JIT compilers take 2.5 to 3 of the 8 cores for its first 30 s, and the rate of disk writes doubles once they are done.
That release limited inlining, which [costs 3 µs per event for good](startup.md#the-warm-up-and-the-inlining-limits); we infer that this is the difference, and did not run it
again. Each JVM made about 3,650 optimized compilations, and no method had over 2% of the inlined bytecodes, so excluding a few would not help.
