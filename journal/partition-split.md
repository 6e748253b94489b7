# Splitting a partition

Splits were built twice. The first version never reached main; its figures are marked *first version*.

Servers refuse splits until [what remains](#what-remains) is done, so only the simulator splits.

## Problem

A cluster kept its founding partitions. One that was founded on three nodes had 12, and at 15 nodes three
led nothing. A hot key's neighbours shared its one thread for good. A split must keep every promise,
whatever its replicas are doing, and must not stop a partition of gigabytes for longer than a handover.

Unless a figure is given, the options below were compared by reasoning, and only the chosen one was built.

## Who continues

| option | verdict |
| --- | --- |
| Seal the parent, and start two children | The parent still needs a leader for its emits, messages and journals, so it never ends. Every stored cursor goes stale |
| **The parent keeps its id, and gives the upper end of its range to one child** | Chosen. Cursors, outboxes and logs stay where they are. So do producer epochs, consumer lists and rate limits, which a name's hash places: they stay on the founding partition |

## How the child gets its rows

| option | verdict |
| --- | --- |
| Each replica forks its store at a split entry | Copies nothing, but needs shared segments and column families, a Raft group that starts from a checkpoint, and an election while the keys wait. A replica that skips the entry by a snapshot, is moving or is restored needs a case of its own |
| Each replica builds the child's store in the background, from the parent's log | The same cases, and a second apply path |
| Send the rows through a stored outbox | Resumes after a failover, but writes every row to two logs, and an absent child fills the parent's quota |
| **The parent's leader sends rows to the child's leader, which commits them to its own log** | Chosen. The child is an ordinary group, so Raft, snapshots and the row store do not know of splits |

The price is that the rows pass through the child's log once, and that a copy starts again when the parent's leader changes.

1. The controller adds a *pending* partition to the placement, on the parent's nodes. Clients do not see it.
2. The parent's leader scans its rows in pages, and tracks the keys of those that change. It sends current values, one batch at a time.
3. After the scan it lets the attempts of its calls end, as before a handover.
4. The *cutover* entry narrows the parent's range and stores the last batch. The leader restarts in the same term, and so drops
   everything that it held in memory for the moved keys.
5. Any leader of the parent delivers that batch. It *activates* the child.
6. The parent deletes the moved rows in pages. Until then, one filter in `Journal.scan` hides them.

The parent's log is the commit point. A node announces a cutover on every connection before its leader answers again, so the control
group is needed to start a split, but not to finish one.

Each `Table` declares its owner. Changes address rows as they are stored, bundles included. Copying logical rows looked simpler, but a
bundle that overflows or is created again between two batches then loses or orphans entries, in whichever order the changes are sent.

**Founding.** An empty replica normally counts as one that has lost its disk, and a group of those never elects.

| option | verdict |
| --- | --- |
| The placement names each founder's log id | The first version. Needs ids in every report and in the placement |
| It names each founder's process | Two restarts before the placement arrives leave a child that never elects |
| **The founders are the parent's replicas. One whose replica of the parent is intact, and which has never stored the child, has forgotten nothing** | Chosen. The child may have to move afterwards |

## What each promise needs

| promise | mechanism |
| --- | --- |
| Deduplication and fencing | The child gets every producer's row, checksums and token. Its position covers exactly the inputs that the parent took. An outcome row now ends with its key's hash, so it goes to one side |
| Producer order | A client learns of the cutover before any later answer, and divides each unanswered batch. The same order lets a listing repeat exactly its current page on the child |
| Call ids, timers, idempotency keys | They are rows of their key. The child gets the counters of the header, the known clients and the watermark |
| Emit order | The child's streams start at 1, and are *held* for each subscription until it has passed the parent's end at the cutover. The cluster enforces that, so it holds for any consumer |
| Stored HTTP cursors | The child inherits the claims with their epochs. A fetch can so add it without a claim, which could fence a successor |
| Messages from a moved key | The same hold, on the parent's outboxes |
| Messages to a moved key | An outbox serves the range of a founding partition for good, with one cursor per descendant. It adds the child's cursor at the parent's, when an answer first names the child |
| Journals | Each child has its own range of record indexes. It asks the replicas of an ancestor for lower ones |

The first version had an outbox per child, which waited until the parent's had drained. One stream needs no such order, and no more
rows. But each receiver's batch is read from the whole stream, and a gap after a recovery counts the other receivers' messages as lost too.
Forwarding by the parent deadlocks on a partition's messages to itself.

A call's at-most-once marker names no key, so the child gets all of them. It keeps those of the calls that were open in the parent, at about 15 bytes each.

## Recoveries and restores

A recovery can undo either side's step.

| option for a child that loses batches | verdict |
| --- | --- |
| The parent keeps the moved rows, and copies them again | The first version. That copy needs the producers' positions of the cutover, so the parent saved each one when it first advanced |
| **A batch counts only once all of the child's voters have it** | Chosen. Any survivor then lacks at most the last batch, which the parent keeps until the same holds for it. The price is that a copy waits for a dead replica |

A parent that may have lost its cutover serves nothing until it has repeated it: without a copy if the child is active. If it served
meanwhile, a client that knows the child would advance the parent's position past the child's inputs, and the second copy would drop those.

A child's terms start with the cluster's latest recovery id. If a later timeline lacks the child and reuses its id, the old logs are then of another history.

In a restore, a child belongs to the cut if its parent's cutover does. The cutover depends on the batches that the child had
acknowledged. Depending on the activation would be simpler, but then an instant between the two would be no cut, and the barrier of
[archived intents](archive.md#archived-intents) relies on every instant being one.

## What the simulator found

The first 300 seeds with splits had no lost or repeated effect, and 7 failures. One was a mistake of its raw client.

- **Every cutover could cost two elections** (seeds 163 and 533). A leader that restarts within its term looked like one that has replayed its log for too long, and resigned.
- **The throttle stopped all handlers for 8 s** (seed 577), until a backlog of changed rows was sent. Handlers may now change half as many rows as the last batch has taken.
- **Our first fix starved the scan.** It paused the scan while the child was behind, so the scan never reached the end of `INPUT_CHECKSUMS`, which grows with every entry. The scan now takes every other batch.
- **A child without any copy stopped `recover` for good** (seeds 415, 445 and 525). Its nodes were restored from before the split, and another node's placement had it as finished. It now starts empty if its parent was recovered too.

A later run found that a node that had not heard of a child answered `INVALID_REQUEST`, which stopped a consumer (seed 79). It now answers `NOT_LEADER`.

## What remains

1. Pass the full `bin/chaos split`. Its one complete run missed the 1 s bound on the wait; see [Measurements](#measurements). The cause is not known.
   That run's copy of a small partition took 1.4 s, so look first at the hold on new calls before the cutover, which doubles from 0.5 s.
2. Measure the split of a 2 GiB partition. Only the first version was.
3. Test archive expiry, `archive verify` and archived journal reads with a child whose archive starts after the time asked for.
4. A child that is recovered only from copies that predate its last batch never serves if its parent has kept the cutover.
5. Run the whole suite. `MutationTest` and `ScenarioTest` have never finished on this branch. Only `SplitTest`, `SplitFaultTest` and
   `SplitRestoreTest` have run since the merge of `PRODUCER_UPDATES`; `SimulationTest` passed just before it. The lint has not finished on `verification`.

## Not built

- **Automatic splits.** A `ManualConsumer` with a fixed list of partitions would never read a child. The first version let such claims pin a
  partition. In it, 12 partitions became 60 within three minutes as 3 nodes grew to 15 under `bin/bench --rate 1000 --keys 50000`.
- A copy that resumes after a change of leader, cancelling a split, and merges. Merges would also have to translate row dictionaries.

## Measurements

One run each, on a busy machine.

| run | result |
| --- | --- |
| First version: a split during `bin/bench --workload fleet --keys 500000 --untouched-values 4 --partitions 1 --rate 10000` | 2.2 GiB in 40 s. p99 44 ms over 70 s, but 412 ms in the worst 10 s |
| `bin/chaos split --rate 3000 --seed 2` on 16 shared cores, load average about 90 | 274,758 acknowledged inputs and 3 splits. No broken promise, and no client error in the split without faults. But its longest wait was 1,057 ms, so the run failed |
| The same at `--rate 10000`, load average 260 | Failed in the warm-up, before any split |
| `--short`, seeds 1 and 2, on 4 cores | Passed. The short form does not enforce the first split's bounds: waits of 2,279 and 4,554 ms, and 13 and 48 client errors, unexplained |
