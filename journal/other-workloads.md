# Workloads that the engine was not tuned for

## Problem

All tuning used one workload. Other shapes of input can hit a cost that it never pays, so each became an option of `bin/bench`, with a check of its answers.

| load | what is verified beyond the usual |
| --- | --- |
| Large events | the handler compares a hash of the padding |
| Map entries | each key's sum of entry counts, weighted by a hash of the entry key |
| `send` | the receiver makes the emit, so a lost, repeated or reordered message breaks the checksum |
| `callAsync` | each key's sum of result hashes, against the service's log; the backlog must drain |
| Reads | an answer includes every emit that was consumed before the read began, and a journal is consecutive |

## Profiles

Single runs at saturation on the reference set-up, on a busy EPYC (family 26). The second figure is after several changes, which were not measured separately here: ordered rows packed into pages, generated JSON codecs, batched proposals, and one look-up fewer for an idempotency key.

| load | first events/s | largest share of a node's CPU | later events/s |
| --- | --- | --- | --- |
| 100,000 map entries | 66,676 | 33% in the tree of ordered rows, on a follower | 87,936 |
| Unbatched submits | 112,996 | 20% in look-ups of idempotency keys that miss, 8% in garbage collection | 178,782 |
| State ten times the caches | 94,712 | 31% in RocksDB reads, of which 12 points in filters; 30% in compaction | 90,118, with filters outside the block cache |
| 10,000 producers | 309,047 | 10% in the tree of ordered rows | |
| `send` | 286,435 | the two handlers | |

A new idempotency key was looked up under today's date and among the waiting events. Only a busy key has waiting events, so the second look-up is now skipped for the others.

We expected state reads to be limited by the commit that each waits for. The limit was the client: its one event loop completed about 120,000 reads a second, decoding included, while the nodes had cores to spare.

## State ten times the caches

Three alternating runs of 20 s, with the nodes on six cores of a busy EPYC (family 26) and one sender. Thousands of events/s.

| RocksDB's options | runs | verdict |
| --- | --- | --- |
| The defaults: leveled compaction, 4 KiB blocks | 82, 71, 82 | |
| 2 KiB blocks | 69, 78, 71 | No gain |
| Universal compaction | 103, 87, 94 | 15 to 25% in each pair. Not adopted: it may triple the files' size, and neither that nor its latency has been measured at full scale |

With so small a row budget, eight checkpoints hold about a seventh of a partition's rows, and each leveled compaction rewrites all of them.
