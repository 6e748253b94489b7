# The point row store

## Problem

On [`fleet`](fleet.md), `c7b7acf` spent 60 to 66 µs per event: 16 in compaction, 12 in checkpoints, and
26 in workers, which waited 10 to 20 µs for each cold read. Main rows are never scanned, so sorting
them three times bought nothing. With [deltas](row-deltas.md), followers read rows too.

| option | |
| --- | --- |
| Tune RocksDB | [Tried before](state-store.md): every variant cost 4.5 to 7 µs per row |
| Checkpoint once, and ship the files | Not built. The rows are about 250 bytes per event and replica, which would double the peer traffic |
| Read rows from the Raft log | Not built. Entries are compressed, hold deltas, and expire |
| **A hash index over immutable segments** | Chosen |

No maintained Java library offered an atomic commit together with RocksDB and a log index, so the store
is ours. Ordered rows stay in RocksDB.

## Design

- **Liveness is a bitmap per segment, in RocksDB.** It commits with the checkpoint. Segments then need
  no tombstones and no order, a snapshot is a copy of the bitmaps, and collection needs no look-ups.
- **The index holds 31 bits of hash and no key.** A read compares the key in the file. A checkpoint
  would have to read as well, to tell an update from a collision. But the cache knows that it read the
  row from the store, so a single slot with that hash must be the row's.
- **The seed is the cluster's.** Listing follows the hash, so a position survives a failover, and would
  survive a split. It derives from the cluster id, which authenticated clients can learn.
- **`pread`, not `mmap`.** A page fault delays every safepoint. `FileChannel` closes when a reading
  thread is interrupted, and handlers are, so an asynchronous channel runs on the calling thread.
- **No read cache of its own.** The two tables of changed rows also take the rows that are read, and the
  page cache holds the rest. That deleted `CleanRowCache`, its merging and the radix sort.
- **Migration is a snapshot** of each partition onto itself, which was already atomic. Row values and
  keys did not change, so replicas that migrate at different indexes have equal bytes for the deltas.

A split can assign every row of a key by its row key, except `CALL` rows, whose value names the key,
and their markers and timeouts, which follow them.

| cost | |
| --- | --- |
| Memory | about 20 bytes of heap per row: 389 MiB for 20 million |
| Restart | the footers are read: 2.5 s for 20 million rows in one partition |
| Failover | followers' caches are as warm as the leader's; not measured |
| Disk | at most 1.5 times the live rows, plus one checkpoint |

## Compressing rows

Half of a shipment's row is field and timer names. Blocks would make each read decompress its
neighbours, and LZ4 for Java has no dictionaries, so rows are matched against the segment's first 8 KiB.
We guessed 0.4 µs per row for matches of 6 bytes. It took 9% of a node. Matching only runs of 16 bytes
keeps about half of the saving for a fifth of that.

| rows | disk bytes per event | checkpoint threads, µs per event | runs |
| --- | --- | --- | --- |
| Uncompressed | 2,021 | 2.8 | one, on another, busy machine |
| Matches from 6 bytes | 1,248, 1,261, 1,261 | 5.5, 4.1, 4.1 | alternating, 45 s each |
| **Matches from 16 bytes** | 1,653, 1,782, 1,663 | 3.7, 2.9, 2.7 | with the row above |

The last row also had the JVM's default inlining and tiered compaction, so its gain is not the
compressor's alone. The three changes together raised 187,000, 235,000 and 231,000 events/s to
265,000, 261,000 and 278,000. By thread group:

- **Default inlining** took the workers from 22.1, 18.1 and 18.3 µs to 15.4, 16.3 and 15.2. It is not
  adopted: the reduced limits [shorten a cold node's recovery](performance-tuning.md#warm-up), and should
  go once nodes start warm.
- **Tiered compaction** left RocksDB at 2.2 to 2.4 µs, against 2.4 to 3.7. It also failed the test of
  recovery from a failed ingestion, for a reason that we did not find. Dropped.

## Small maps

What remained in RocksDB was mostly four map entries per shipment. Their compaction, reads and prefix
deletions took about 13% of the samples. Putting entries into the main row would have changed records and
replay. Instead, `PartitionRows` bundles a key's ordered rows into one point row below the log, by a
rule that every replica applies alike, until they exceed 2 KiB.

## Each design alone

`experiments/storage-designs` has the patches. These are three alternating saturation runs of 45 s, before
bundles, on eight cores of an EPYC (family 25). The last row is from another machine of that kind.

| design | thousand events/s | CPU, µs | peer bytes | disk bytes |
| --- | --- | --- | --- | --- |
| Deltas and separate values, on RocksDB | 161, 181, 181 | 49, 44, 44 | 520 | 1,280 |
| Whole rows, on the hash index | 171, 187, 164 | 40, 38, 39 | 1,236 | 4,012 |
| Both, with matches from 6 bytes | 187, 235, 231 | 43, 34, 34 | 528 | 1,260 |

Neither is enough. Deltas make three replicas read, which costs 13 to 15 µs in RocksDB. The hash index
alone copies the unchanged load with every event. We had estimated about 20 µs for both.
[Performance](../docs/performance.md) has the current figures.

## Smaller machines

Single runs of `6d73e7a` with 4 million keys, on three 8-core virtual machines that differed by up to 40%.
The nodes shared five cores.

| run | result |
| --- | --- |
| Saturation, all segments in the page cache | 165,000 events/s at 30 µs |
| Saturation, 6.4 GiB of page cache for 11 to 14 GiB of state | 95,000 events/s at 51 µs, reading 3.4 KB per event from the disk |
| A kill at 50,000 events/s | the node was ready after 11.8 s, and the longest wait was 2.1 s |
| 90,000 events/s from 200 producers, on each machine | p50 20, 28 and 54 ms, at 49 to 52 µs |
| The same from 3 producers | p50 14, 9 and 12 ms, at 46 to 49 µs |
| A fixed rate at or above the capacity | the nodes stay busy, but some producers wait 28 to 46 s, and timers 11 s |

## What is left

The profile at saturation is flat. Before bundles, in percent of a node's samples:

| work | share | next step |
| --- | --- | --- |
| Followers decode, look up and apply | 15 | Keep deltas unmerged until the checkpoint |
| Cold reads in advance, on three replicas | 13 | Smaller rows: the schema is half of a packed value. Half of a read is outside the system call |
| Checkpoints | 10 | The same |
| RocksDB's compaction and reads | 12 | Mostly removed by bundles |
| Admission, record, delta and LZ4 | 16 | |
| Handlers and codecs | 12 | Events and emits are JSON |
| Event loop, log and calls | 12 | Below saturation, 200 producers on 12 partitions send batches of one or two events |
