# Listing keys, and a broadcast

The code that this entry describes is not on main.

## Problem

Nothing could enumerate a key type, so there was no export and no backfill. Main rows are in a hash index, whose only order is a
32-bit *position*. Its seed is the cluster's id, so a key has the same position in every partition.

## The cursor

Only the last option was built.

| option | verdict |
| --- | --- |
| An ordered index of keys | Allows prefixes, but adds a RocksDB row per key |
| A partition and a position | A split leaves part of the unread keys in a partition that the cursor does not name |
| A list of hash ranges, each with a position | Survives splits. But its order changes with them, and a page loads one partition |
| **One position, with every page merged from all partitions** | The token is two numbers, the order never changes, and slices are ranges of positions |

The price is a request per partition and page, and the keys beyond the slowest partition's position are read twice. A page is discarded if
the client has learnt of a split while it was read.

## Exactly once, without a list

| option | verdict |
| --- | --- |
| An idempotency key per event | Forgotten after 48 hours, and a row per key |
| Export the keys, and `submit` that file | Correct only while that file exists |
| A job in each partition | Needs its own rows, status and rules for splits |
| **A named producer whose source positions are computed from the keys** | Producers are never forgotten and follow splits, so nodes need no new code |

A line number would shift when a key is created or deleted. The listing's position, extended by 19 bits of another hash, does not. Two keys that
agree in all 51 bits, as in about one of 300 listings of 4 million, get consecutive positions; that matters only if an interruption falls between them
and the first is then deleted. The last 10 bits hash the event, which catches a reused name in 1,023 of 1,024 cases.

## The export's speed

| run, with 4 million fleet keys and 50,000 events/s | result |
| --- | --- |
| On shared cores, at a load average near 100 | 3.6 million keys in 180 s, when the benchmark stopped the nodes |
| On reserved cores, with cached packed schemas and one hash per listed key | 52.9 s, and 185 s of CPU in the command. Live p99 was 118 ms, and 163 ms in the worst 10 s |

The runs are not comparable, so the gain of those two changes is unmeasured. The command's cost is the conversion to JSON.
A node's is two reads per row, one for its key and one for its value, both on the partition's worker.
