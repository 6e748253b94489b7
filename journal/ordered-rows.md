# Changed ordered rows in memory

## Problem

Timer hints, inbox items, map entries, producer rows and idempotency keys are ordered rows. Until
their checkpoint they were entries of a `TreeMap`: a node, a change record, a key and a value, so four
objects each. A burst of them survived every young collection, and GC logs showed pauses of 100 to
200 ms. With one key of 100,000 map entries, `TreeMap.compute` took a third of a follower's CPU: each
of its 17 levels misses the cache twice, for the node and for the key.

## Options

| option | verdict |
| --- | --- |
| Tenure earlier and let the young generation shrink | Done first. It halves the copying, but the objects remain |
| RocksDB's memtable or `WriteBatchWithIndex` | Not built: a JNI call per operation, and a put measured 6 to 7 µs (see `state-store.md`) |
| A skip list in the point rows' slabs | Not built: as many cache misses as the tree, and queues need their space back before the checkpoint |
| **A `TreeMap` of pages, each with up to 64 rows packed into one array** | Chosen |

A page is six objects for 32 to 64 rows. An insertion moves at most 4 KiB, which is sequential. A
value above 512 bytes, such as a block of emits, stays in its own array and is never copied. Pages
split in half and disappear when empty; they are not merged, because the whole table is dropped at
the next checkpoint. The dirty size counts a page's capacity, so sparse pages cannot hide memory.

## Result

Three alternating runs of each commit on an idle EPYC (family 25):

| measure | tree | pages |
| --- | --- | --- |
| Longest GC pause with 4 million keys and 40 million timers, ms | 68, 70, 71 | 47, 59, 44 |
| `hub` with 100,000 map entries, thousands of events/s | 64, 73, 75 | 76, 85, 74 |

The commit of the first row also had Blackbird and the longer grace period. The second row's gain is
within the noise. We expected the shorter pauses to fix p99 at full size, and they did not: see
`checkpoint-scheduling.md`.
