# Row deltas, and values in rows of their own

## Problem

On [`fleet`](fleet.md), `c7b7acf` sent 1,360 bytes per event to its peers and wrote 4,700 to 5,100 to
disk. Every record held its key's whole main row: the state, ten timers and an 800-byte load that the
event had not changed. [The earlier decision](record-encoding.md) against deltas was right for its
workload and wrong in general. There, all shipments were so alike that LZ4 removed the unchanged
bytes. With random addresses and amounts, it cannot.

## What to log

| option | for | against |
| --- | --- | --- |
| Each changed value and timer, whole | Followers stay blind | A 10 KB value with one changed field costs 10 KB. A journal page no longer knows the values that it does not change, so `replay` could check few records |
| Forward deltas, and a whole row now and then | Small | A cold key has one record per retention period, so either most records are whole, or they cannot be read |
| Deltas that followers store unmerged, as a chain | Followers stay blind, and checkpoints shrink too | A cold read follows the chain, and merging is compaction again |
| **Reversible deltas** | Small, and every retained record can be read | Followers read each row that they change |

Only the last was built. The others were rejected on paper.

A hunk holds the exclusive or of the old and the new bytes, so undoing it costs no extra space. A
journal read starts from the key's current rows and undoes records backward. That has three prices:

- A page needs the state at its start. The leader caches it for the next page; after a failover, a
  token costs one walk from the newest record.
- Removed bytes are logged. One invocation may clear 24 MiB of values, more than an entry holds, so
  beyond 2 MiB the rows are deleted without a delta and the journal is truncated there.
- New bytes no longer match the event's text, so LZ4 cannot share them.

A record's link to its predecessor must be readable without the row, for the read-ahead. The main
row's first section is therefore logged whole. It is mostly zeros and the entry's own index, which
compress; as a delta it would have been longer.

## The encoder

Libraries for binary deltas (VCDIFF, zstd's patch mode) copy from anywhere in the source, which cannot
be undone. Ours keeps both strings in order, and after a mismatch searches both at once for the nearest
common word. The first version hashed at every mismatch, and took 6.8% of a node's CPU samples. Most
hunks are fixed-width fields, so a plain comparison at equal offsets now comes first: 1.4%.

## Which values get a row

Deltas keep an unused value out of the log, but a checkpoint still writes its row whole. A value of over
384 bytes therefore has a point row of its own. The threshold is an estimate, not a measured optimum:
a second row costs a hot value one more read on each replica, and an inline one costs a cold value its
size in cache and checkpoints. We chose it knowing that it separates the two values of `fleet`. Moving
values by their use was rejected, because each move logs the value and keys would converge only slowly.

Timers stay encoded in the main row, and up to 64 are inline instead of 16. Each used to be decoded
into three objects per event.

## zstd, again

Entries of `fleet`, re-encoded by `experiments/storage-designs`. Each cell is bytes per record, and the µs
to compress it once and decompress it twice. The entries of 110 records are concatenations of smaller ones.

| entries | LZ4 | zstd, level -1 | zstd, level 1 |
| --- | --- | --- | --- |
| Whole rows, 110 records | 633; 2.3 | 532; 4.2 | 459; 5.1 |
| **Deltas, 110 records** | **270; 1.3** | 234; 1.8 | 208; 2.2 |
| Deltas, 8 records | 307; 1.2 | 275; 2.6 | 252; 4.2 |

LZ4 stays. zstd would save a fifth of the peer traffic for 1 to 3 µs, and CPU is what limits the rate.

## Cold reads

A round's missing rows are read as one batch on a scan thread, while the partition continues with loaded
work. Followers do the same for a megabyte of entries at a time. One thread starts, because a read from
the page cache is faster than waking a second; each read that waits for the disk adds one, up to 16.

- The test kit must not do this. With asynchronous loads, a restart changed which key ran first.
- We deleted the storm's key loader as redundant, and `TimerTest` failed: it also moved the hints of
  postponed timers out of the backlog. That part is back.
- A handler's first read of a large value or a map still waits on the partition's thread, since nobody
  knows beforehand which it will read.

[The point row store](point-row-store.md) has the results.
