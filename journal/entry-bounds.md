# Bounds on log entries, housekeeping and memory

## Problem

Two inputs built a log entry above the 24 MiB limit, which stopped its leader and then the successor.
`EntrySizeTest` reproduces both on the released code:

| cause | entry |
| --- | --- |
| A producer's settled position jumps over 60,000 stored replies, which one request deleted | 30.9 MB |
| 300 detached runs end together, each with 100 messages of 2 KB to 240 partitions. The open blocks were not counted | 51.4 MB |

Both come from one gap: "the entry is full" covered only what had been written, and only between records.

## Options

| option | verdict |
| --- | --- |
| Split an oversized command over several Raft entries | Not built. It bounds the entry but not the stall or the memory, a checkpoint could not fall between the parts, and it would hide the next unbounded loop |
| Give up leadership instead of stopping | Not built. The successor builds the same entry |
| Steps of bounded size, none of which starts in a full entry; deferred writes reserve their bytes | Chosen |

An entry is now at most 512 KiB plus one step. The largest step is a record at every limit at once, which
`LimitTest.largestInvocationFitsTheEntryLimit` runs. `Journal.sealEntry` checks the bound, and the simulator
draws it as small as 256 bytes plus 6 KiB. Nothing but that check stops a new loop from ignoring the rule.

## Audit of loops over stored data

| work | before | now |
| --- | --- | --- |
| Deleting settled results | all at once | 512 rows a step; the position is stored, so a successor continues |
| Trimming streams, also after a subscription is deleted | 256 blocks per stream, uncounted | a step that ends with the entry |
| Expiry of producers | 1,024 a minute, so a higher rate of new ones leaked | pages, at full speed while they find any |
| Expiry of a day's idempotency keys; `deleteKey` or `clear` of many rows | one operation in the log, but a tombstone per row in the checkpoint | a range tombstone |
| Runnable keys at the start of a term | all loaded | pages, within a memory budget |
| Timer hints, open calls | paged | unchanged |

Keys in backoff are still all in memory, for up to a minute each.

Three real nodes with 240 partitions, on a machine with twice as many runnable threads as cores, survived both
inputs. While 7 million results were deleted, the slowest of 1,500 probe events took 158 ms.

## Large prefixes

10 million rows under one prefix, three runs each on the same shared machine:

| | checkpoint | next scan of the prefix |
| --- | --- | --- |
| A tombstone per row | 13.6, 10.6, 11.3 s | 4.4, 4.0, 3.7 s |
| One range tombstone | 65, 51, 38 ms | 1.7, 0.5, 0.6 ms |

The scan was the surprise: it runs on the partition's worker, so a cleared map stalled its neighbours. Paging the deletion
through the log was rejected, because a cleared map can be refilled at once and would need generations in its row
keys. A `deleteRange` before the ingestion was rejected because the two are not atomic. A checkpoint whose
prefixes cover more than 65,536 rows therefore goes through one write batch and a flush.

## Memory

Per partition, the limits added up to over 150 MiB, so 80 leaders could want 12 GiB. Equal static shares were the
simplest fix, but would give a hot partition among 80 a queue smaller than one client's pipeline. One shared
counter lets a stalled partition take everything. `MemoryBudgets` shares half and reserves half. An empty account
is never exhausted, so a partition waits only for its own items and needs no wake-up from another.

Reused buffers also kept their peak size, among them one per pair of partitions. Those are now dropped above 256 KiB,
and a stream has none between blocks. The effects of detached runs that have ended but are not yet recorded are not counted.

## The simulator

It missed both entries because their limits were constants that no run of a few hundred events could reach.
It now draws `EngineLimits` and the memory budget. Two runs in five have only small payloads, so that the entry limit
can be tight, and producers have 512-byte names. `MutationTest` puts both bugs back, and requires that it reports them.

Small budgets found one more: a producer that was evicted from the cache lost its session, so its outcomes
arrived only with the client's query, every 10 s.

One draw was removed: entries of 256 bytes, which hold one record. With a 30 ms disk or worker, a partition then ran 50 to 75 steps
a second, less than the offered load, and `TimersTimely` failed in 2 of about 3,700 seeds, with timers up to 11.6 s late. That promise
does not cover an overloaded cluster, so the smallest entry is now 2 KiB. It does show that timers wait behind queued input for as long as that takes.

That was bug K1, and removing the draw hid it. The draw is back since its fix; see `bugs/K1-timers-behind-input.md`.
