# Splitting a partition

The code that this entry describes is not on main. A [second version](../../experiments/partition-split/README.md) exists as a patch,
with its design, its test results and what remains.

## Problem

A cluster kept its founding partitions. One that was founded on three nodes had 12, and at 15 nodes three
led nothing. A hot key's neighbours shared its one thread for good. A split must keep every promise,
whatever its replicas are doing, and must not stop a partition of gigabytes for longer than a handover.

The options below were compared by reasoning. Only the chosen ones were built.

## Who continues

| option | verdict |
| --- | --- |
| Seal the parent, and start two children | The parent still needs a leader for its emits, messages and journals, so it never ends. Every stored cursor goes stale |
| **The parent keeps its id, and gives one end of its range to one child** | Chosen. Cursors, outboxes and logs stay where they are. So do producer epochs, consumer lists and rate limits, which a name's hash places: they stay on the founding partition |

## How the child gets its rows

| option | verdict |
| --- | --- |
| Each replica forks its store at a split entry | Copies nothing, but needs shared segments and column families, a Raft group that starts from a checkpoint, and an election while the keys wait. A replica that skips the entry by a snapshot, is moving or is restored needs a case of its own. The child then moves anyway |
| Each replica builds the child's store in the background, from the parent's log | The same cases, and a second apply path |
| Send the rows through a stored outbox | Resumes after a failover, but writes every row to two logs, and an absent child fills the parent's quota |
| **The parent's leader sends rows to the child's leader, which commits them to its own log** | Chosen. The child is an ordinary group on its final nodes, so Raft, snapshots and the row store do not know of splits. A replica that is down, lagging, empty or moving is no new case |

The price is that the rows pass through the child's log once, and that a copy starts again when the
parent's leader changes.

## Steps

1. The controller adds a pending `Split` to the placement, and the child's founders elect a leader.
2. The parent's leader scans its rows in pages, and tracks the keys of those that change. It sends
   current values, one batch at a time. Runs wait while more than a batch of changes is unacknowledged.
3. After the scan it lets the attempts of its calls end, as before a handover.
4. The *cutover* entry narrows the parent's range and stores the last batch. The leader restarts in the
   same term, and so drops everything that it held in memory for the moved keys.
5. Any leader of the parent delivers that batch. It *activates* the child.
6. The parent deletes the moved rows in pages, once every replica of the child has the activation. Until
   then it hides them.

The parent's log is the commit point. Clients learn of the cutover from its leader, so the control group
is needed to start a split, but not to finish one.

**Founding.** An empty replica normally counts as one that has lost its disk, and a group of those never
elects. A split therefore names the *log id* that each founder reported, which changes on any sign of
loss. Only that log may vote without recovering. The placement keeps the ids, for founders that are down.

## What each promise needs

| promise | mechanism |
| --- | --- |
| Deduplication and fencing | The child gets every producer's row. Its position covers exactly the inputs that the parent took |
| Producer order | A client learns of the cutover before any later answer, and divides its unanswered inputs |
| Call ids, at-most-once markers, timers, idempotency keys | They are rows of their key. The child gets the counters of the header |
| Emit order | The child's streams start at 1. A *barrier* withholds them from a subscription until it has passed the parent's sequence at the cutover. The cluster enforces it, so it holds for any consumer |
| Messages from a moved key | The same barrier, on the parent's outboxes |
| Messages to a moved key | An outbox sends one batch to each present owner of its keys, and each skips the others' messages. An outbox to the child starts once the older one has drained |
| Journals | Each child has its own range of record indexes. It reads lower ones from the log of their partition |

We first wanted the parent to forward messages. Its acknowledgement must then wait for the child's, and
its own outbox to the child for that acknowledgement, which deadlocks on a partition's messages to itself.

**Consumers that assign partitions themselves** would never read a child. Sending the child's emits back
through the parent would keep one thread as the limit, and failing them would break working programs. Their
claims therefore pin a partition against automatic splits.

## Forced recovery

A recovery can undo either side's step. The child decides who owns the range: a parent that has a split
ahead of it, and may have lost its cutover, runs nothing until the child has answered. If the child is
active, the parent narrows its range without a copy. A child that has lost batches is copied again, from
the rows that step 6 has kept.

That second copy needs the producers' positions of the cutover: later ones would make the child skip resent inputs. We first stored
them in the last batch, which had room for 512 KiB, and scanned them while the partition was unavailable. Now the parent
saves a producer's position when it first advances after a cutover (`CutoverPositions`), and limits the copied row to it.

## Measurements

One run each, on a shared machine.

| run | code | result |
| --- | --- | --- |
| `bin/chaos split --rate 3000` | `bf74e455` | No violation in 328,729 inputs. Without faults: cutover 37 ms, p99 24 ms, no client error |
| 3 nodes grow to 15, with heaps of 384 MiB, under `bin/bench --rate 1000 --keys 50000` | just before `de7f307a` | 12 partitions became 60 within three minutes, and each node led four. All keys verified. The cores were oversubscribed: p99 535 ms, maximum 15 s |
| `partition split` during `bin/bench --workload fleet --keys 500000 --untouched-values 4 --partitions 1 --rate 10000` | the same | 2.2 GiB split in 40 s. All keys verified. p99 44 ms over 70 s, but **412 ms in the worst 10 s**, whose cause we did not find |
