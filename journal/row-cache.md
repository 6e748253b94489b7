# The row cache

## Problem

At `3f50a6f4`, a `fleet` event cost 24 µs on the development machine. In percent of a node's samples: cold reads
21, followers' patches 8, checkpoints 8, garbage collection 6.

The cache was two tables that alternated at each checkpoint. Each had half of the memory, and a row in use was in
both. So 1,736 MiB held about 2 million of the 4 million main rows, and a shorter checkpoint interval would have
made it fewer.

| option | verdict |
| --- | --- |
| Followers keep deltas unmerged | Not built. A checkpoint must merge them, which is the same read, and a failover would start cold. Appending a delta costs the same cache misses as patching a cached row |
| Map the segments | Not built. The pages count as resident memory, and a page fault delays safepoints |
| Move each changed row to the end of a log, as FASTER does | Not built. Checkpoints read sequentially, but every interval turns half of the rows into garbage |
| Free lists by size | Not built. No copying, but the memory stays with sizes that are no longer used |
| **One table, changed in place, with CLOCK eviction** | Chosen, together with [smaller rows](row-dictionary.md) |

The table was built twice. The first build did not reach main; its measurements are under "The first build".

## Design

- **A row has the epoch of its last change.** A checkpoint steps through the slabs that have rows of the frozen
  epoch, and reads them where they are. A change meanwhile goes to a copy.
- **Eviction takes one slab at a time**, and appends the rows that are referenced or uncheckpointed to another.
  If a checkpoint still needs rows of that slab, they are copied out. Otherwise one hot row would pin a slab.
- **Main rows have slabs of their own, which age 16 times more slowly.** Every use of a key's other rows needs its
  main row too, and a miss costs the same for a small row as for a large one.
- **Surviving rows stay apart from new ones**, so slabs tend to be wholly changed or wholly unchanged.
- **Only changes start a checkpoint.** Before, reads filled the active table too.
- **Followers patch from the slab**, without a copy of the old row.
- **The rows' default is half of the heap**, instead of 7/16. The [index](row-index-file.md) needs less.

These were rejected by reasoning, and not built:

| option | reason |
| --- | --- |
| Copy the changed rows at the freeze, as the prototype did | Tens of MB per partition on its own thread, and as much memory again |
| Save a row's old bytes, and change it in place during a checkpoint | No dead rows, but the two threads need a protocol per row. Rows that grow need compaction anyway |
| More CLOCK credits for main rows, in shared slabs | Each pass would copy all main rows in order to evict the others |
| Rows outside the heap | Slabs already hide them from the collector, and a dropped cache would need an explicit release |

## Results

One verified run of `fleet` with 4 million keys, on a machine whose load average was over 100, so only bytes and shares
are meaningful. It wrote 1,222 bytes per event to the disks, and each node had 4.6 GiB resident. In percent of all CPU:

| work | share | in the earlier profile, on an idler machine |
| --- | --- | --- |
| Reads in advance, with the insertion of their rows | 6.7 | 15 for all cold reads |
| A handler's own cold reads | 1.4 | |
| Checkpoints | 3.8 | 5.6 |
| Followers' patches, with prefetching | 3.8 | 9.5 for all of the apply |
| Followers' ordered rows | 6.3 | |

We had expected the reads in advance to vanish. They include the bundles that followers change, which are rarely in
memory; we did not separate those from main rows. Applying a patch's hunks directly to the slab would save at most the
1.5% of `Delta.convert`, and was not built. [Ordered rows](follower-path.md) were the larger item.

**The table alone showed no gain in the total.** Three alternating runs of 20 s at saturation, with 4 million keys on an idle machine, took 35.6, 25.3 and
29.0 µs per event before it (`17425b10`) and 27.3, 34.5 and 29.1 with it (`9399c727`). Disk bytes fell from 1,190 to 1,217 to between 1,122 and 1,173.
The earlier build already had the smaller rows.

## The first build

Single verified runs of 30 s on a machine whose other 18 cores went from idle to saturated during the series. The
totals therefore understate the gains; compare the thread groups. All figures are µs per event.

| change | total | reads in advance | checkpoints | disk bytes |
| --- | --- | --- | --- | --- |
| `3f50a6f4` | 24.0 | 3.6 | 1.9 | 1,473 |
| One table, batched reads, faster varints | 25.6 | 2.6 | 2.1 | 1,500 |
| Also the dictionary, encoded bundles, deltas by words, and default inlining | 21.6 | 1.6 | 1.0 | 1,140 |
| Also keys compared by words and grouped batches, after 45 s of warm-up instead of 15 | 19.5 | 1.1 | 1.3 | 1,249 |

**One table alone showed no gain in the total.** The main rows still did not fit, and evicting costs CPU. We had also
expected fewer checkpoints, but the log's retention requests one every 8 million events or so. The small changes
were not measured alone. [Performance](../docs/performance.md) has the current figures.

On an idle machine, `af69339` then took 19.7 µs and 1,179 disk bytes. On another, `c5b6fb6` took 24.5 µs and 2,163
bytes: checkpoints 2.1 instead of 1.1, reads in advance 1.9 instead of 1.4, and workers 15.8 instead of 13.1. It
checkpoints four times as often, for a shorter restart, which accounts for the bytes. We did
not separate that from the other changes in between, or from the difference between the machines.

The profile is now flat: JSON of events and emits 9%, followers' apply 10, checkpoints 8, the event loop 8, LZ4 6,
reads in advance 6, handlers' reads 4, ordered rows 4. A parser of our own for flat JSON objects might save 4%. We
did not build it: it would be a second parser of untrusted input, with Jackson as its fallback.

The three nodes allocate about 16 KB per event, and no site has more than 7% of that. Followers no longer copy
the row that they patch, and short strings need no temporary array; that gain was not measured.

### What a flat profile leaves

Differences of a few percent vanish between runs on a shared machine. So each of one cluster's three nodes ran another build
or other flags, with the hubs' share reduced, and we compared their workers' CPU time. Equal nodes differed by about 3%.

| change | workers' CPU |
| --- | --- |
| Prefetch twice as far ahead of allocations | −1% |
| Zero small allocation buffers in bulk (`-XX:+ZeroTLAB`) | +6% |
| No vectorized or unrolled loops; AVX2 instead of AVX-512 | +3%; +4% |
| **One hunk for changes within 32 bytes, one hash per prefetched key, no lists for idle producers** | −2% and +3%, the second under the profiler. Deltas fell from 7.3 to 5.5% of the profile, and peer traffic rose by 4% |
| **No search for matches in rows that do not compress** | The checkpoint threads fell by 15 to 20% |

We had suspected the 13 KB that an event allocates, because trivial methods showed 100 ns each. The first two rows refute that. Everything, JSON
included, takes two to three times as long as in a loop on an idle core, which fits vCPUs that are hyperthreads.

In percent of a node on `fleet`, after 110 s at 250,000 events/s:

| work | share | its floor, and why it stays |
| --- | --- | --- |
| Handler, with JSON of the event (6) and the emit (3), and state (4) | 21 | Jackson's own speed |
| Followers apply, without LZ4 | 12 | Two more copies of the state |
| Event loop | 11 | Half is system calls, which shrink at saturation |
| Record, delta and row | 10 | |
| Admission and the row's decoding | 10 | |
| LZ4 | 8 | It halves the peer traffic |
| Checkpoints | 6 | Three copies, as often as a short restart needs |
| Log | 4 | |
| Calls | 4 | |

Kafka Streams without fsync and calls pays for none of the rows about copies of the state, calls and the journal, and its
batches last a second. Twice its rate would need half of this table to go. We found no candidate above 3%:

| not built | estimate |
| --- | --- |
| Patch rows in place | 1% |
| Admit a large value to the cache only at its second read | 2% |
| Warm the cache by reading recent segments in order | Halves the cost of the cold reads, but pays it all in the first seconds, when CPU is scarcest |
| Buckets of timer hints instead of a row per key | 1.5%, and a new format |

### A handler's cold reads

This part is not on main.

Main rows are read in advance, but nobody knows which large value or map a handler will read.

| option | verdict |
| --- | --- |
| Read all of a key's rows in advance | Three times the reads on `fleet`, where one event in ten needs them |
| Read outside the partition's lock, and let the watchdog detach the run | An SSD answers before the watchdog does |
| Ask the kernel whether the read would block | Needs `preadv2`, which only Linux has |
| **Abandon the run, read on another thread, and run it again** | Chosen, while a quarter of the last 64 reads took over 50 µs |

A deferred input becomes the key's open invocation, as at a call, so order and failover need no new case. Its
second run waits for further reads, as do reads of a map that has outgrown its bundle. Tests cover the
mechanism, but its effect on throughput beyond the page cache was not measured.

One simulator seed paused a key as a suspected message loop with deferred runs, and not without them. Any change
alters a seed's whole run, and that seed passed after the next rebase, so the cause is not known. A key whose
rows do not stay cached is deferred at every input, and may have fallen behind its messages.
