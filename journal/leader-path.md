# The leader's path

## Problem

On `fleet`, a leader spent 1.5 µs per event on finding and decoding the main row, and 2.5 µs on the record and its delta. The floor of both is 0.3 µs.
It decoded every timer's offsets and every value's name, copied each part of the row twice, and encoded them all again.

## Design

The row's timers and values stay encoded (`InlineSection`), and an edit copies only its own section. A timer is one word with its due time and
its name's [id](row-dictionary.md), so finding the first one or a name parses nothing.

## Results

`experiments/leader-path/run.sh` runs `fleet`'s events through one leader, from admission to the compressed entry, on 100,000 keys without calls or firings.
**The machine was busy,** so the builds alternated every 30 ms, and only the ratios mean something. These are the medians of one run, with batches of 100 from one producer.
A repeat moves a row by about 3%.

| build, each with the changes above it | µs per event | bytes allocated | main row, bytes |
| --- | --- | --- | --- |
| Before | 7.3 | 7,689 | 470 |
| [Direct JSON](direct-json.md) | 7.0 | 7,106 | 470 |
| Encoded sections and the dictionary | 6.4 | 5,886 | 225 |
| Deltas by words, encoded bundles, composed proofs, a presized block of emits | 5.9 | 5,665 | 225 |
| A reused JSON parser | 6.0 | 5,052 | 225 |

The log has 223 compressed bytes per event in all of them. The reused parser gained no time that we could measure, and stays for the collector's sake.

On the quiet machine, three nodes ran saturated `fleet` with 2 million keys, alternately before and after the first two changes (`34c65007`, `d00d8879`):

| | before | after |
| --- | --- | --- |
| Thousand events/s | 193, 212, 215 | 257, 282, 267 |
| CPU, µs per event | 38.9, 35.9, 34.9 | 29.1, 27.4, 29.4 |
| Disk bytes per event | 2,200; 2,154; 2,140 | 1,675; 1,622; 1,654 |

That overstates the gain: the earlier build met a slower host, and had a firing per 19 events instead of 25. The leader's own saving explains about 1 µs.
We attribute the rest to rows of half the size, in the caches and checkpoints of three replicas.

**The leader stays far above its floor.** Its profile is now flat, apart from Jackson's tokenizer and LZ4, at about 15% each.

## What did not pay

| attempt | result |
| --- | --- |
| Logging the changed fields from the codec, instead of comparing | Not built. A handler sets a whole object, so the codec would compare the same bytes. By words, the delta takes 6% of the leader's time |
| LZ4's acceleration 2, 3 and 8, against 1 | 722, 664 and 606 ns against 870, for 221, 224 and 240 bytes against 217. Only the native library has it, and the test kit must run without that |
| Guessing an ordered row's page from its key's prefix (`recent-pages.patch`) | An append took 1.2 to 1.5 µs instead of 2.3 to 3.1, with cold caches, and a replacement 0.1 µs more. It served the input checksums, for which fewer rows gain more |
| One row of checksums per entry, merged later (`checksum-log.patch`) | 8.5 µs against 9.8, with 5 inputs per batch. Set aside for a design that also logs the producers' positions that way |
| Profiling three nodes on four cores | The JIT compiler took 38% of the CPU for the whole run |
| Comparing builds as class loaders of one JVM | It showed no gain for direct JSON, presumably because they share the JDK's profiles |

**A wrong guess.** We expected the prototype's 1.6 µs from the JSON. Binding alone gave 0.3 µs on this benchmark, so the rest presumably came from its own parser.
