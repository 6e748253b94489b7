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

## Format 4 against the release

These are thousands of events/s at saturation, in three alternating runs of 8 s after 12 s of warm-up. They have 100,000 keys, and two clusters
ran side by side. `7d377795` precedes the [deferred entries](deferred-entries.md) and the [followers' path](follower-path.md).

| load | `57d229ee` | `7d377795` |
| --- | --- | --- |
| One key | 174, 187, 201 | 181, 188, 185 |
| Single HTTP events | 63, 67, 65 | 69, 69, 68 |
| A call in every event | 44, 51, 48 | 51, 48, 53 |
| Kafka | 293, 318, 300 | 298, 322, 362 |
| A message in every event | 293, 237, 232 | 210, 229, 246 |
| NDJSON | failed to pin its threads, 264, 281 | **223, 239, 235** |

NDJSON is slower. In a profile, the [checksum of each event's JSON value](position-content.md) took about a tenth of the CPU time outside the JIT compiler.
The rest is the [warm-up](#the-warm-up-explains-it).

On `fleet`, `e70d416b` saturated at 256,648 (on a contended host), 351,507 and 353,060 events/s, against 128,685, 227,522 and 259,122 for the release.

### The warm-up explains it

On the idle machine, 15 to 23 s after the first event, `2113917b` took 146,597, 208,583 and 151,097 NDJSON events/s, against the release's 241,019, 250,681 and 299,919.
The optimizing compiler took 22, 5 and 30 µs per event, against 1 at most. The workers and the HTTP threads were close to the release's.

These are thousands of events/s in consecutive slices of 5 s, with the nodes on 8 cores of a busy machine, on 100,000 keys. Each row is one run.
The build is `25f54b5d`, with the [cheaper checksum](position-content.md#cost) and the JVM's default inlining, or with `-XX:InlineSmallCode=1000`.

| load | build | slices | the three nodes' compiler in the first 30 s, CPU seconds |
| --- | --- | --- | --- |
| NDJSON | `57d229ee` | 182, 206, 213, 236, 225, 213, 236 | 15 |
| | `57d229ee` | 187, 217, 221, 231, 238, 234 | 15 |
| | Default inlining, with a compilation log | 102, 143, 196, 226, 256, 256, 261, 269, 262 | 54 |
| | `InlineSmallCode=1000` | 155, 211, 237, 264, 234, 271, 263 | 29 |
| | `InlineSmallCode=1000` | 137, 181, 200, 194, 212, 238 | 31 |
| `send` | `57d229ee` | 229, 471, 538, 594, 581, 538 | 18 |
| | `57d229ee` | 261, 466, 568, 574, 548, 514 | 18 |
| | `InlineSmallCode=1000` | 208, 372, 548, 651, 694, 629 | 35 |
| | `InlineSmallCode=1000` | 182, 326, 464, 527, 610, 636 | 37 |

After 25 s, no run is slower than the release. **Before that, most are.** The release paid for its faster warm-up with inlining limits, which cost `fleet` about 3 µs per event for good.

We looked for single methods to exclude from inlining. A node compiles 3,300 methods, none of which has 2% of the compiler's nodes.
