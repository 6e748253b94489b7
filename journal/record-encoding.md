# Encoding records: full values or deltas, and compression

A larger workload [reversed the decision on deltas](row-deltas.md). The experiment builds against `c7b7acf`.

## Problem

Each record holds its key's whole main row, and entries are compressed with LZ4. At 500,000
events/s, three replicas on one disk write about 355 MB/s, of the 450 to 650 MB/s that it takes.

## Options

`experiments/engine-trade-offs/run.sh records` re-encodes the production leader's entries for one
partition of the skewed workload, applies them to one follower per format, and checks every row.
Each cell is **bytes / leader µs / follower µs** per event, the median of three runs on an AMD EPYC
VM. Times are elapsed on one thread, and runs differed by up to 16%, apart from the plain copy. A
follower's time includes applying the rows, without prefetching. zstd is at level 1, and its 16 KiB
dictionary was trained on another seed.

| format | 4 events per entry | 32 | 256 |
| --- | --- | --- | --- |
| Full, uncompressed | 881 / 0.05 / 1.19 | 847 / 0.04 / 0.75 | 850 / 0.05 / 0.60 |
| **Full, LZ4** | 344 / 1.05 / 1.36 | 248 / 1.01 / 0.96 | 237 / 1.11 / 0.81 |
| Full, zstd | 263 / 4.63 / 2.97 | 150 / 2.10 / 1.59 | 132 / 1.77 / 1.27 |
| Full, zstd with dictionary | 185 / 3.37 / 2.57 | 140 / 2.72 / 1.61 | 130 / 2.09 / 1.27 |
| Delta, uncompressed | 675 / 0.93 / 1.78 | 636 / 0.75 / 1.28 | 630 / 0.68 / 1.09 |
| Delta, LZ4 | 319 / 2.08 / 1.87 | 221 / 1.73 / 1.42 | 211 / 1.57 / 1.23 |
| Delta, zstd | 260 / 4.96 / 3.22 | 151 / 2.43 / 1.87 | 127 / 2.14 / 1.60 |
| Delta, zstd with dictionary | 187 / 3.75 / 2.96 | 138 / 3.07 / 1.88 | 127 / 2.43 / 1.59 |

## Decision

Full values with LZ4 stay. The totals below count one leader and two followers.

- **No compression** saves 1.4 µs, and would need 1,270 MB/s.
- **Deltas** save 11% after LZ4 and at most 4% after zstd, for 1.3 to 2 µs. The compressor already
  removes most of what they remove. Followers would also have to read each row, which was always a
  cache hit here and costs 13 to 17 µs from the store.
- **zstd** is the real alternative: 45% fewer bytes for 1.6 µs at 256 events, and 39% for 2.3 µs at
  32. It wins where the disk or the network is the limit. Its savings in checksums, copies and system
  calls are not in these figures, and it has not been measured end to end.
- **A dictionary** helps only small entries, which occur when the disk is not busy.
