# Plain JSON properties, and the rest of the leader's path

## Problem

On `fleet`, a leader's work for an event was about 40% of the three nodes' CPU time, and five times [its floor](time-breakdown.md). The profile was flat, and
[small changes had gained nothing](leader-path.md). We guessed that allocations, copies and cache misses dominated, and looked for a structural cause first.

**All figures are from a busy machine**, with a load average of 40 to 90 on 32 vCPUs. There the same leader took 3.9 to 7.0 µs per event, depending on the minute.
Two JVMs of one build, alternating every 15 ms, differed by up to 2%. Shares of a profile were steadier, so they decided the small changes.

## The guess was wrong

`experiments/leader-path` ran each variant beside an unchanged JVM. Each removes a suspected cause, or bounds its gain.

| suspect | variant | time, against unchanged |
| --- | --- | --- |
| Writing 5 KB of new memory per event | A young generation of 4 MB instead of 600, which fits the cache | +8% |
| The same | `prefetchw` for allocations, at two distances; no prefetching | −1, −1; +1% |
| Missing rows in the cache or the TLB | 1,000 keys instead of 100,000; no huge pages | +3; +2% |
| G1's write barriers | The serial and the parallel collector | −3; +4% |
| Calls for small copies | Inlined masked copies; AVX2 instead of AVX-512 | +2; +2% |
| The size of the compiled code | No loop unrolling; no range check elimination or vectors either; no safepoints in counted loops | +2; +2; −1% |
| Inlining | `InlineSmallCode=2500`; `FreqInlineSize=150`; trusted final fields | +2; +2; −3% |
| Stages evicting each other's code and branch history | `StageBenchmark`: decoding 500 events in a loop | The loop takes 10.4% of a whole event, and the same code in the leader 9.2% |

None gains clearly more than the noise. **We infer that on this harness the time is in the instructions;** the machine has no hardware counters to confirm it.
We therefore built neither pooled buffers nor a leader that runs a
batch stage by stage. The harness has one partition and no followers; a node with millions of keys misses the cache more often.

## What changed

Cells are shares of three nodes' CPU time, in one profile each of saturated `fleet` with 400,000 keys on four cores. The second is scaled so that LZ4 has the same share in both.

| change | before | after | in the harness |
| --- | --- | --- | --- |
| Plain properties bypass the tokenizer | 5.3% | 3.1% | −11% of the leader's time, in one run, before digits were read by words |
| A section that keeps its length is compared in one pass | 2.1% | 1.4% | A further −6% in that run. The entry has 7 more bytes per event, and as many as before once compressed |
| An inline value's header is decoded once per access | 2.4% | 2.0% | A share of 3.1% instead of 3.7%; no measurable change of the total |
| The prefetch of a row does not wait for its slab's header | | | A share of 5.1 to 5.8% instead of 6.0 to 7.0%, in three runs each |

The first two together took 5 to 17% off the leader's time in three comparisons. **All four gain about 4% of the nodes' CPU time.**

### Plain properties

[Direct JSON](direct-json.md) had rejected a second parser, because it would have its own numbers, UTF-8 and limits. `PlainPropertyScanner` has none of those:

- It only recognizes one predicted property, with an ASCII string without escapes, a boolean, or a number of up to 19 digits without an exponent.
  Otherwise it consumes nothing, and Jackson reads that property from the same offset. It never reports an error.
- A `double` is one division of two exact values, which IEEE 754 rounds correctly. A significand above 2^53 goes to Jackson, as most doubles with 17 digits do.
- The prediction is the property that last followed the previous one, so any producer's fixed order works. A wrong one costs a comparison and a write to a shared field.
- Objects, arrays, unknown properties and indented JSON remain Jackson's. One space after a comma or colon is plain.

`PlainPropertyScannerTest` compares every change of one byte of a document with the general path, and random numbers with the JDK's.

### The slab's header

The prefetch clamped its addresses to the array's length. Each load of a row then depended on a load of the slab's header, which is another cache line and page.
It now clamps to a field that it has read anyway. Bounds checks still read the header, but the processor speculates past them.

## What did not pay

| attempt | result |
| --- | --- |
| LZ4's acceleration 2, 4 and 8 (`experiments/leader-path/lz4-acceleration.patch`) | With 100 events per entry: 871, 792 and 733 ns against 1,014, for 226, 234 and 248 bytes against 222. With 5: 329 to 423 bytes against 306. That is 0.6 to 1.2% of the CPU time, for 2 to 38% more log on three disks |
| Reusing LZ4's table between entries | 1,022 ns per event against 1,027, with 5 events per entry |
| The deprecated, inlinable constructor of Latin-1 strings | Decoding state had a share of 4.3 and 4.5%, against 4.5 and 4.5% |
| Classifying a class once for the exactness proof | 0.25% of the leader's time, which is not worth a second entry point |
| Classes generated per codec | Not built. The composed handles are already straight-line code, and interface dispatch had 1.8% of the whole profile, at no site over 0.1% |
| Deltas from the writes | Not built. A handler sets a whole object, so its bytes must be compared somewhere |
| Serving emits without decoding | Not built. Fetches had 0.5% |

## What stands in the way

In the last profile, these are the parts' shares of the nodes' CPU time. Only LZ4 is a single hot spot.

| part | share | what would remove it |
| --- | --- | --- |
| Admission, with the row's look-up | 7.4% | Larger batches. About 40% is per batch or producer, in objects that another core wrote |
| Recording: row, delta, timer hints, emit | 7.5% | |
| The handler, with its state, timer, emit and calls | 9.1% | Handlers that change the encoded row, which is another API |
| LZ4 | 3.9% | No compression, which would write 2.3 times the log |
| The event's JSON | 2.7% | A binary form of events |

Halving all of it would gain 15%. The goal of 12 µs per event cannot come from this path alone.
