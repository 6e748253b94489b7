# Listing keys

## Problem

Nothing could enumerate a key type. In a trial, a backfill from a key list that the user had built from emits missed a shipment.
Main rows are in a hash index, whose order differs on each node, because each has a secret seed.

## The index

| option | verdict |
| --- | --- |
| A position in the hash index, with every page merged from all partitions | Built first, when the seed was the cluster's id. It adds no row, but reads every point row of every type to find the keys. Secret seeds ended it: a failover would restart the listing |
| An ordered table by key | Allows prefixes, but every page needs all partitions, and a split takes keys from all over the cursor's past and future |
| **An ordered table by type, placement hash and key** | Chosen. A partition is one contiguous range, so a cursor is one position and names no partition |
| The same, built at a partition's first listing | An application that never lists would write no row. But the first listing of millions of keys would time out, and operators list when something is wrong |
| Counters per type | A count in constant time, but a split would have to divide them, and a filter needs the scan anyway |

The table costs one ordered row at a key's creation, and one deletion. `CostBudgetTest` shows that in the workloads that create keys.

## Splits

A client tracks hash ranges. Each answer says up to which hash it is complete, and the client reads the rest from the same position,
at whichever partition owns it then. Inferring that from the client's placement would also work, but only on the event loop, at the instant of the answer.

The filter that hides a parent's moved rows passes over them without a bound: the last page of a range would have visited the
whole moved half. The scan therefore bypasses the filter, and stops at its last hash.

## The export

An export is a listing whose entries carry state, in two slices of the hashes per partition, so it needs no request of its own.

| option | verdict |
| --- | --- |
| List the keys, and read each one | A request and a commit per key, and one more per map |
| Read a checkpoint, or the archive | A snapshot per partition that costs the leader nothing. But it needs a reader of every row format outside the engine, pins disk space, and cannot resume on another replica |
| **Pages from the leader** | Chosen. Scan threads read the main rows, and then the values and bundles that those name, so the partition's thread only copies. One page per commit and slice paces it |

A key can be larger than any page. Its position is then extended by that of its next map entry. Index rows end with 0xFF, so that a scan from such a position
still finds the key, and no node has to parse a client's position.

### Speed

4 million fleet keys (8 GB of lines) beside 150,000 events/s, one run each, on a machine with a load average near 100. The requirement is 60 s with an unchanged p99.

| run | export | the command's CPU | commit p99 of 10 s windows, ms |
| --- | --- | --- | --- |
| One slice per partition, piped into `wc`, on the generator's cores | 83 s | 138 s | 89 to 271 |
| Two slices, piped through `tee` and `wc`, on the same cores | 1.8 million keys in 84 s, when the nodes stopped | 142 s | 81 to 645 |
| Two slices and no validation of unpacked JSON, to `/dev/null`, on cores of its own | 57 s | 114 s | 135 to 250; 45 to 61 after it |

The second run was probably bound by its pipes, and it starved the generator. So the gain of two slices by itself is unmeasured. Skipping the validation
cut the command's CPU for 100,000 keys from 27 and 35 s to 14 and 18 s, including the JVM's warm-up; in a profile, it had been 60% of the conversion.

**The p99 does not hold.** We did not profile the nodes. Each page is built on the partition's thread, outside the work classes, and its rows pass through the row cache, where they evict others.
The next thing to try is a page that is built from the loaded values without caching them, as a step of the maintenance class.

## A broadcast, exactly once

| option | verdict |
| --- | --- |
| An idempotency key per event | Forgotten after 48 hours, and a row per key |
| Export the keys, and `submit` that file | Correct only while that file exists |
| A named producer whose source positions are computed from the keys' hashes | Built first, and needs no code in nodes. But two keys with one position can lose an event, a reused name is caught only by a few bits, and a key that is deleted between its listing and its event is created again |
| **A position per name in each partition, stored in the entry that appends the events** | Chosen. The row belongs to all keys, so the child of a split gets it with no rule of its own |

The client drives the pages, so a broadcast that nobody waits for stops, and nodes need no status or cancellation.

With three nodes and the command on three shared cores, a broadcast took 14 and 10 s for 100,000 keys, and 4 s for one key, which is mostly the JVM's start.
