# The throughput of one key

## Problem

`hub` sends every event to one key, whose handlers must run one at a time. It has to sustain 150,000
events/s and saturated at about 143,000. The profile of that one thread is flat, apart from JSON:

| share of the thread | work |
| --- | --- |
| 18% | decode the state |
| 15% | decode the event |
| 23% | encode the state and the emit |
| 13% | write the record, the emit and the row |
| 11% | admit the input and load the row |
| 20% | the handler's own logic, rounds, fetches and scheduling |

## First round

`bin/bench --distribution hub --rate max`, three alternating runs of 12 to 15 s on an idle EPYC
(family 25). Thousands of events/s.

| change | before | after | verdict |
| --- | --- | --- | --- |
| Jackson's Blackbird module, which generates the codecs' bytecode | 121, 141, 151 | 145, 156, 157 | Kept. It won every pair, but the ranges overlap. `skewed`: 512, 484, 453 against 536, 452, 515 |
| Decode a large batch's events on a spare thread | 130, 134, 154 | 169, 169, 168 | Kept. `skewed` did not change: 492, 561, 465 against 460, 490, 503 |
| The JVM's default inlining limits | 147, 150, 135 | 183, 166, 176 | Not kept; see below |
| Reuse the decoded state in the key's next run | | | Not built. A handler may change an object after storing it, and a codec may drop a field, so a replay could differ from the first run |

**The spare thread** was [later removed](producer-updates.md). It was optional work. A run never waits for it, and decodes its own event if that is
not ready, so a codec that fails or hangs is still reported for the one key. It has a thread of its own,
since a hung codec must not occupy one that checkpoints need. We expected 15% and measured 26%, with a
wide range before the change. A later set of three runs, with that change, gave only 165, 137 and 127,
so the gain is less certain than this table suggests. No run of that commit sustained 150,000 events/s.

**Inlining.** We had written that the reduced limits (`performance-tuning.md`) cost a few percent once
the JVM is warm. That was measured for milder limits than the ones we chose; for this one thread they cost
17%. In a single clean run, `MaxInlineLevel=6, InlineSmallCode=1000, FreqInlineSize=325` gave 176
against 154, and the defaults 206.

## Second round

The key's thread was 90 to 97% busy, and 1 to 4% of its events were not decoded in time. Its speed had
two levels, 4.7 and 6.3 µs per event, each for seconds at a time; we guess that the host schedules
other work on the same physical core. A saturation rate of 186,000 therefore still missed the p99 at
150,000 in two runs of three. The slow level has to carry the load.

### Roofline

150,000 events/s leave the thread 6.7 µs per event, and 250,000 leave 4. At the fast level:

| per event | floor, µs | why |
| --- | --- | --- |
| Decode the state | 0.95 | Jackson alone, in a loop |
| Encode the state and the emit | 0.75 | The same |
| The handler's logic | 0.2 | Its share of the profile |
| Admission and record | 0.3 | A guess: 2 KB of copies, mostly to cold memory |
| **Sum** | **2.2**, or 1.25 without the decoding | |

The leader alone took about 4.4 µs before this work, and the changes below leave 85% of that, or 55% with the copying. Among
the engine's code, Jackson costs about a third more than in a loop of its own.

### Each change by itself

Whole runs vary too much to show 3%. A temporary variant of `LogGenerator`
(`experiments/engine-trade-offs`) therefore ran the production leader on `hub`, without the spare
thread's work and the compression. One JVM per variant took turns on one core of a busy EPYC
(family 26), for 36 slices of 20,000 events. Each figure is one JVM's median ratio of thread CPU time
to the preceding variant's. Identical variants differed by about 1%.

| change | CPU ratio | verdict |
| --- | --- | --- |
| Recycle Jackson's buffers without atomic operations | 0.98 | Kept |
| Reuse the decoded row, with its values still encoded, in the key's next run | 0.96 | Kept |
| Check, encode and prefetch a key once for its consecutive inputs | 0.94 | Kept |
| Exempt primitives from `NON_NULL` | 0.96, 0.95 | Kept. Blackbird had generated no code for writing any property of such a class |
| Reuse one generator per thread | 0.95, 0.96 | Not kept. A custom serializer's `writePOJO` would use a context that remembers the object ids of earlier values |
| Write ASCII strings without a temporary array | 1.02, 1.02 | Not kept |
| Copy plain state instead of parsing it, by reflection | 0.82, 0.80 | Replaced by the next row |
| The same with composed method handles | 0.66, 0.65 | Not kept; see below. On `skewed`: 1.00 and 1.05, beside 0.98 for an identical variant |
| The JVM's default inlining limits | 0.89, 0.85 | Measured before the copying |
| A longer allocation prefetch; no safepoints in counted loops | 1.00; 1.00 | Not kept |

### Not parsing what was just written

Parsing the previous run's state took 30% of the thread. The first round had rejected handing that
run's object to the next, and that still holds.

| option | verdict |
| --- | --- |
| A JSON parser of our own, or a subclass of Jackson's | Not built. It would repeat the library's rules, or depend on its internals |
| Keep the serializer's tokens, and run the deserializer on them | In a loop, decoding fell from 0.97 to 0.28 µs, but encoding rose from 0.52 to 0.80 |
| Compute the result of parsing from the object, when it is encoded | Built, and then removed: `git apply experiments/state-copier/state-copier.patch` |

`ReadBackCodec` makes that copy only after a thread has read back its own last encoding. It hands the
copy out once, and only for equal bytes. `StateCopier` imitates what JSON does to a value: it runs the
constructors, skips transient fields, leaves an omitted null at the field's initial value and separates
shared objects. It exists only for the types that `PlainTypes` accepts, which include both value states
of the freight example. Any other type is parsed as before. `ReadBackCodecTest` compares copies with
parsed values.

Our first version copied a null of any type. That was wrong, because Jackson reads a null `Optional`
as an empty one. One unsupported field now excludes the whole type.

### Result

The reference set-up on an otherwise idle EPYC (family 25), with the reduced inlining limits, and three
alternating runs of commits `853f5bd` and `b30e536`. The cores waited 212 s for their host during the
second run of the former, and at most 11 s during the others.

| measure | before | after, with the copying |
| --- | --- | --- |
| `hub` at 150,000/s for 60 s: commit p99, ms | 298, 7,594, 5,833 | 39, 23, 17 |
| `hub` at saturation for 11 s: thousands of events/s | 162, 123, 154 | 223, 191, 284 |
| `skewed` at saturation for 20 s: thousands of events/s | 492, 272, 455 | 499, 480, 468 |

Without the copying, another set of runs gave 168, 161 and 174 against 189, 186 and 182. `skewed` gains
nothing measurable, because a key's runs are rarely consecutive there. The goal of 250,000 events/s is
not met. Encoding is now the largest part of the thread, and the record the second.

## Decision

Two changes are large, and we took neither. Thousands of events/s at saturation, in three alternating
runs of 10 s on a busy EPYC (family 26):

| variant | runs |
| --- | --- |
| **Neither** | 148, 165, 136 |
| `InlineSmallCode=1000`, `FreqInlineSize=325` | 173, 180, 155 |
| The JVM's default inlining limits | 193, 192, 173 |
| The copying | 206, 223, 208 |

- **The copying** restates Jackson's rules in 390 lines. A difference between the two, perhaps after an
  upgrade of Jackson, would make a replay differ from its first run. It helps only consecutive runs of one
  key, and no state with a `Map`, a `Set`, an `Instant` or a getter. It would improve this benchmark far
  more than it would improve applications.
- **The default limits** passed `timer-storm` twice, and `rebalance`, `service-outage` and
  `rolling-restart` once each, on 16 cores. But the storm began 5.5 s after the recovery in both runs,
  against 3.7 s in one with the reduced limits, because cold nodes work off a backlog more slowly. Every
  cluster restarts, and the hottest key that we know of gets 5,000 events/s.
