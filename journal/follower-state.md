# Materializing state on followers

Followers now [read the rows that they change](row-deltas.md). The experiment builds against `c7b7acf`.

## Problem

Two followers apply every entry, out of a budget of 15 µs of CPU per event. The usual design writes
each entry to RocksDB. Ours writes blindly into `RowCache` and checkpoints rarely, which takes more
code and memory, and a longer replay after a restart.

## Options

`experiments/engine-trade-offs/run.sh followers` has the production leader and the benchmark's
handler write the log of one of 12 partitions: 83,000 keys, 1,600,000 events, 32 per entry. Each
follower applies it, and its stored rows are checked against the leader's. The figures are process
CPU, with flushes and the compactions that ran meanwhile, on 8 cores of an AMD EPYC VM whose other
cores ran the other two experiments.

| follower | µs per event, three runs |
| --- | --- |
| A `WriteBatch` per entry, without RocksDB's WAL | 3.86, 3.68, 4.20 |
| `RowCache`, checkpoint every 25,000 events | 2.91, 2.96, 2.97 |
| `RowCache`, every 200,000 | 1.09, 1.14, 1.06 |
| `RowCache`, every 800,000 | 0.81, 0.86, 0.91 |

## Decision

We keep the cache. It saves about 2.8 µs per event and follower, but only because checkpoints are
rare: at 25,000 events it loses two thirds of that. The `WriteBatch` was cheaper than the 6 to 7 µs
per put that we had assumed. Its memtable and copying were not tuned, and one partition fits the CPU
caches better than twelve, which favors both sides.
