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

## Options

`bin/bench --distribution hub --rate max`, three alternating runs of 12 to 15 s on an idle EPYC
(family 25). Thousands of events/s.

| change | before | after | verdict |
| --- | --- | --- | --- |
| Jackson's Blackbird module, which generates the codecs' bytecode | 121, 141, 151 | 145, 156, 157 | Kept. It won every pair, but the ranges overlap. `skewed`: 512, 484, 453 against 536, 452, 515 |
| Decode a large batch's events on a spare thread | 130, 134, 154 | 169, 169, 168 | Kept. `skewed` did not change: 492, 561, 465 against 460, 490, 503 |
| The JVM's default inlining limits | 147, 150, 135 | 183, 166, 176 | Not kept; see below |
| Reuse the decoded state in the key's next run | | | Not built. A handler may change an object after storing it, and a codec may drop a field, so a replay could differ from the first run |

**The spare thread** is optional work. A run never waits for it, and decodes its own event if that is
not ready, so a codec that fails or hangs is still reported for the one key. It has a thread of its own,
since a hung codec must not occupy one that checkpoints need. We expected 15% and measured 26%, with a
wide range before the change. A later set of three runs, with that change, gave only 165, 137 and 127,
so the gain is less certain than this table suggests. No run has sustained 150,000 events/s.

**Inlining.** We had written that the reduced limits (`performance-tuning.md`) cost a few percent once
the JVM is warm. That was measured for milder limits than the ones we chose; for this one thread they cost
17%. In a single clean run, `MaxInlineLevel=6, InlineSmallCode=1000, FreqInlineSize=325` gave 176
against 154, and the defaults 206. The reduced limits stay, because the fault scenarios' limits on
recovery were met with them and have not been measured without them. That comparison is the next step.
