# State store: the row cache and its checkpoints

Point rows have since [left RocksDB](point-row-store.md). The experiment builds against `c7b7acf`.

## Problem
Each replica puts 500,000 rows a second, and an event has 15 µs of CPU on all three replicas together. A RocksDB put costs 6 to 7 µs, so rows collect in memory and reach RocksDB in checkpoints. The cache must be cheap per event and invisible to the garbage collector. A checkpoint must be atomic with its log index, and its CPU is paid three times.

## Method
`experiments/state-store/run.sh` builds and runs the benchmarks. Keys have 25 bytes and follow Zipf 0.7; values are JSON of about 440 bytes. The machine was a shared AMD EPYC VM with JDK 25, G1 and RocksDB 11.8.1; the benchmarks were pinned to one to four cores. Other load moved identical runs by up to 30%, so smaller differences mean nothing. Figures without a range are single runs.

The hardware limit is a dependent cache miss. Over 1 GiB it takes **339 ns** with transparent huge pages (THP) and **507 ns** without. My guess had been 100 ns.

## Point rows
Twelve partitions, 205,000 puts per partition and generation, a 6 GiB heap, and 2 KB of other garbage per operation. A get includes the copy of the value; the store behind the cache is empty.

| design | keys | THP | put, ns | get, ns | longest GC pause, ms | GC total, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `HashMap` of arrays | 4 M | no | 864 | 1,321 | 211 | 4,206 |
| slabs, new for each generation | 4 M | no | 555 | 1,016 | 13 | 92 |
| **slabs, reused** | 4 M | no | 516 | 1,026 | 13 | 87 |
| slabs, reused (half as long a run, two cores) | 4 M | yes | 417 | 735 | 20 | 59 |
| slabs, reused (likewise; three runs) | 1 M | yes | 429 to 456 | 691 to 787 | 22 to 26 | 80 to 88 |

A put costs about 1.3 cache misses and a get about 2.2. Going lower needs prefetching across a batch, which was not tried. The leader's cache answers 92% of gets with 1 M keys and 69% with 4 M.

- **Slabs** grow fourfold from 2 KiB to 8 MiB. An empty cache allocates 520 bytes. Full-size slabs are humongous for G1 with heaps up to 16 GiB; with larger heaps they are copied until tenured, once, because they are reused.
- **Reuse** gained less than I expected on a pre-touched heap: 7% per put, which is within the noise. It stays because it removes allocation: 137 MB per generation of 250,000 rows becomes 0 bytes, and the longest put falls from 1.9 to 2.7 ms (a slab or a table resize) to 0.06 to 0.22 ms. Incremental resizing is therefore unnecessary.
- **Off-heap slabs** were not built. Heap slabs already leave the collector almost nothing to do, and off-heap memory would need a `close` that races with the checkpoint thread.
- **The hash** is PolymurHash with a secret seed, which has a proven collision bound. Checkpoints sort their rows, so the seed cannot influence a simulation.

## Checkpoints
One partition of 333,000 keys with a twelfth of the default block cache; 200,000 events, or 108,600 distinct rows, per checkpoint. CPU is that of the process, including the kernel and compaction.

| variant | CPU per row, µs | get, µs | get of an absent key, µs |
| --- | --- | --- | --- |
| **sorted table file, ingested** (five runs) | 4.5 to 5.7 | 13 to 17 | 5.1 to 6.9 |
| sorted `WriteBatch` and flush (four runs) | 4.6 to 7.4 | 13 to 19 | 5.3 to 7.7 |
| ingested, checkpoint files uncompressed | 5.9 | 15 | 5.4 |
| ingested, 16 KiB blocks | 4.8 | 25 | 7.6 |
| ingested, compaction after 4 files instead of 8 | 7.2 | 19 | 5.4 |
| ingested, unpartitioned index and filter | 5.8 | 104 | 6.3 |
| the same, pinned at level 0, with larger cache shards | 6.1 | 13 | 3.5 |
| ingested, partitioned and pinned at level 0 | 6.0 | 17 | 6.8 |
| the same, reading with `multiGet` | 5.8 | 19 | 8.5 |

In the four paired runs, ingestion against `WriteBatch` cost 5.2 and 7.4, 5.6 and 6.6, 5.0 and 4.6, 5.7 and 6.3 µs. I had expected 1.5 µs and a factor of three; the gain is about 14%. Of ingestion's cost, sorting takes 0.5 to 1.0 µs, building and syncing the file 2.3 to 3.2, and compaction 1.7 to 2.0. Ingestion was chosen mainly for what it avoids: a native batch and a memtable, each as large as the checkpoint, and write stalls shared by all partitions.

**The lever is the interval, not RocksDB.** At 0.54 rows per event, checkpoints cost about 8 µs per event on three replicas. Distinct rows grow much more slowly than events, and never beyond the key count, so checkpoints should be as rare as memory and recovery time allow.

A whole index inside the block cache is dangerous: once it no longer fits its cache shard, a get takes 104 µs. We first chose partitioned indexes for that reason, and overlooked RocksDB's default, which keeps each open file's index and filter outside the cache. A profile of the timer storm then showed 11% of a node in the filter partitions alone. Thread CPU per get, in µs, with 600,000 rows in six files, on a busy EPYC (family 26); each cell has two runs:

| index and filter | cache of 4 MiB | cache of 20 MiB |
| --- | --- | --- |
| partitioned, in the cache | 12.5, 15.4 | 18.6, 19.7 |
| the same, pinned at level 0 | 17.5, 14.2 | 10.8, 15.7 |
| **whole, held by the open file** | 9.1, 8.1 | 9.6, 14.0 |

Its price is native memory that grows with the stored rows, up to the limit of 4,096 open files: 10 bits per row and one index entry per 4 KiB, which we estimate at 1% of the rows' size.

### Durability
RocksDB's `ExternalSstFileIngestionJob` links each file, syncs it, syncs the directory and adds all files in one version edit. `strace` of a checkpoint confirms the order: `fdatasync` of the file, `link`, `fdatasync`, `fsync` of the directory, then the manifest's `write` and `fdatasync`. The checkpoint is a row in that file, so it cannot be separated from its changes. Tests kill the process; they do not cut power.

### Surprises
- The same trace shows `POSIX_FADV_DONTNEED` on the finished file, and the Java API cannot turn it off. Gets would go to the disk, so the checkpoint thread reads the file back once. Its cost is in the figures above.
- A test found nine obsolete files that stayed on disk after compaction, in 23 of 25 runs with back-to-back checkpoints. RocksDB does not look for obsolete files again when an overlapping ingestion ends. Each checkpoint now triggers that search.
- The Java `SstFileWriter` has no range deletion. A deleted prefix becomes one tombstone per stored row, which keeps a checkpoint in one file. [Large prefixes](entry-bounds.md#large-prefixes) later got range tombstones.
- A one-row scan costs 11 to 16 µs, because it seeks in every level-0 file. The cache now remembers where a prefix has no more stored rows, and a scan of a queue's tail takes 0.06 to 0.33 µs.

## Background work
Compaction has at most two threads, at normal priority. Lowering their priority was rejected without measurement: they take locks that reads need, and on saturated cores a descheduled holder would stall handlers. Ingestion is not subject to RocksDB's write stalls, so a checkpoint waits while its partition has 24 level-0 files. The effect of compaction on commit latency has not been measured here.
