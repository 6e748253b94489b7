# The row index's file

## Problem

The [point row store](point-row-store.md) indexed every row in the heap, at up to 32 bytes. `fleet` has three rows
per key, so 12 million keys failed in the preload on 4 GiB heaps, at `limits.row-index`. A start read the footer of
every segment.

| option | verdict |
| --- | --- |
| The same table outside the heap | Not built. Memory still bounds the keys |
| The same table in a mapped file | Not built. Random updates dirty every page, a page fault delays safepoints, and a crash leaves it unusable, so a start still reads everything |
| The index in RocksDB | Not built. It took [4.5 to 7 µs per row](state-store.md) |
| An index and a filter in each segment | Not built. A look-up would test dozens of filters, which take heap per row |
| **Recent rows in the heap, and one sorted file for the others** | Chosen |

## Design

- **The bitmaps of live rows remain the truth.** An entry of the file counts only while its row's bit is set, so an
  update or deletion writes nothing to the file.
- **The file is a cache that validates itself.** For each segment it has a fingerprint and the bitmap that it
  indexed. A start uses it for a segment only if that includes every live row, and otherwise reads the segment's
  footer. So it needs no place in the checkpoint's commit, and stores of earlier formats need no migration. A
  repair, or a copy of a running store, can pair it with an older checkpoint; comparing only the segments' numbers
  would then hide rows.
- **Entries are sorted by their position in a listing**, not by hash, so a page of keys is a sequential read.
- **A page is 1 KiB.** The heap has one hash per page and one bit per row, live or dead.
- **A checkpoint must find each row's predecessor.** For a row in the heap, a bit says that the file has no other
  live row with its hash, which spares a read. A start clears these bits.
- **A merge rewrites the whole file**, once a partition's rows in the heap exceed its share of `limits.row-index`, or
  1/64 of its rows if that is more. That bounds the rewriting at 1 KiB per added row. A second level of files would
  lower it, at another read per miss.
- **A row dies in the same critical section in which its successor is indexed.** Before, it died when the successor
  was appended. With the file, a reader would then have found neither.

`limits.row-index` no longer refuses anything, so two of the four shortages and the restriction to existing keys are gone.

| cost | |
| --- | --- |
| A read of a row in the file, or of an absent row | one more system call |
| The first checkpoint after a start | reads the footers that the start skipped, for the segments' live bytes |
| Disk | 16 bytes per row, twice during a merge |
| Damage to a skipped footer | is found by that checkpoint, instead of the start |

## Results

A run of `fleet` with 1.2 million keys and a tenth of `limits.dirty-state` and `limits.row-index` stands for 12 million
keys on 4 GiB heaps. It was verified, through a kill and a restart. The machine's load average was over 100, so its rate says
nothing. Reads in advance took 9.9% of the CPU, against 5.7% with 4 million keys and the defaults, and checkpoints 7.8% against 3.8%. Look-ups in
the file were 5.7%, half of them for checkpoints. The cache could remember a row's location, and spare those.
The full size, and the time of a start, were not measured.
