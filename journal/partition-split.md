# Splitting a partition

Splits were built twice. The first version never reached main; its figures are marked *first version*.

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
rows. But each receiver's batch is read from the whole stream.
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

**A child whose copies all predate its last batch**, as old backups do, has an incomplete set of rows, and its parent has deleted them.

| option | verdict |
| --- | --- |
| It stays unavailable, like a partition without a copy | The first behaviour. No producer can open then, so without an archive the whole cluster is lost |
| Move the parent back too | Loses confirmed events of a partition whose majority is intact. An operator can still choose it, by restoring those nodes |
| Serve the incomplete rows | A key could have its main row without its map or inbox |
| It starts without keys, and the plan and the loss report say so | The second behaviour, and a loss: a backup of the parent or a lost node can still have the keys, and they cannot be merged once the child has served |
| Import them from an old copy of the parent | That copy is no leader and may lack the cutover's producer positions, while the running parent has already sent the keys' later emits and messages |
| Refuse in the plan | The plan cannot tell whether the parent's log has the cutover without applying it, so it would also refuse children that the last batch completes |
| **It waits until the operator supplies the keys or gives them up** | Chosen. The child decides, because a parent that acted on a delayed report could discard a good copy. The plan only refuses to replace an older copy of the parent |

**Counting lost messages.** A gap in an outbox's positions includes the messages for the receiver's siblings. Each receiver now counts the
positions that it has skipped, and the outbox repeats the last count in its batches, so the gap is exact. Repeatable messages were summed over
the receivers of one outbox; now the furthest one counts.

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

With automatic splits, 1,640 further seeds had these failures that involved a split.

- **A restore found no consistent cut** (seeds 11 and 2411). A child's first backup can be a checkpoint that has received a message which its sender's archive lacks.
  The planner moved the child to the start of its stream, and failed. It now omits that child, which moves the parent back before the cutover, and
  suspends all calls. A time before a child's first backup failed likewise. Our first test of that passed by mistake: its child had no checkpoint, so its backup began at index 0.
- **The fault injector damaged two of three disks** (seed 1221). It took the opening of a child's replica for the recovery of a rolled-back node.

## Consumers with fixed partition lists

Automatic splits must not leave a child without a reader.

| option | verdict |
| --- | --- |
| A manual claim pins its partition against automatic splits | The first version. HTTP consumers claim like that, so most clusters would never split, and nothing says why |
| A batch lists the partition's children | A program that predates splits ignores the list |
| The child reports whether anyone has claimed it | A further request per fetch, and a claim by an instance that has since been rolled back counts for good |
| **`ManualConsumer` fails a parent's fetch until its caller names the child. An HTTP claim includes the descendants of its partitions** | Chosen. The worst case is an error, or two instances that fence each other |

An independent reading found the HTTP case, and two more. The Python example did not acknowledge its stored cursor after a crash, so a
child stayed held behind a quiet parent. And a subscription that was deleted and created again kept its predecessor's release.

## Automatic splits

A split cannot be undone, so each rule needed a reason to stop.

| rule | options that lost | chosen |
| --- | --- | --- |
| Added nodes | Split until the count reaches a target: ranges then differ by a factor of 2, and replacing one of three nodes adds four partitions. Split before the moves: the copies load the nodes that are already too few | After the moves, halve each range that is over √2 times as wide as its share. All ranges stay equal, and the controller needs no state |
| Size | The stored size alone: one large key is chased through dozens of splits | The size, but at most the median size per hash range |
| Load | Runs per second: a slow handler saturates its thread with few. Busy time alone: a general overload then adds copies and no capacity | Busy time, sampled at each tick, with a dominant key or against the other partitions |

The first simulated runs showed these mistakes.

- **One large key caused five splits.** A parent reported its size from before the split until its next checkpoint, so the median was wrong too. A leader
  now checkpoints after its cleanup, and its size counts as unknown until then.
- **One partition became 225** (seed 129, with a limit of 128 KiB). Producers' rows go to both sides, and alone exceeded the limit. A split now records the size
  of such rows, and the rule subtracts that and the backlog.
- **All three nodes reported that they were not ready** until a child had its first leader. A pending child no longer counts.
- **An even overload caused a split.** Only the busy time had to last a minute, so one noisy report then decided. The whole condition must last now.

## Not built

A copy that resumes after a change of leader, cancelling a split, and merges. Merges would also have to translate row dictionaries.

## Measurements

The split of 2 GiB is in [Performance](../docs/performance.md#splits). The first version copied 2.2 GiB in 40 s, with a p99 of 412 ms in its worst 10 s.
This one takes 62 s, probably because each batch waits for all voters. The longest wait came when the copy started, not at the cutover; its cause was not examined.
Timers appeared 2.9 s late. The benchmark sees them through emits, whose p99 was 1.7 s in a smaller run. The likely cause, from reading the code: the cutover
restarts the leader, and so `ConsumerGroups`, which assigns nothing for 2.5 s. Keeping the member lists across that restart was not built.

The other runs shared a machine with a load average of 60 to 140, one run each.

| run | result |
| --- | --- |
| `bin/chaos split --rate 3000 --seed 2` | Longest wait 1,057 ms, above the bound of 1 s |
| The same at `--rate 10000` | 1,254 ms. The seconds before the split had 500 to 640 ms, and the child's one commit for its activation took 260 ms. A calling key waits for about six commits in a row |
| The same, with no batch sent while the calls drain, and less competition for the cores | 246 ms, against 110 to 160 ms before the split. It passed. The two changes were not measured apart |
| `--short`, seeds 1 and 2 | 1,917 and 869 ms. Its split starts one second after the JVMs' first input, when inputs already wait for 1.3 s. One load has a delivery timeout of 700 ms, which would explain the 13 and 48 client errors of earlier runs; these two had none |
| 3 nodes grow to 15 under `bin/chaos external --rate 2000`, with default split settings and two worker threads each, on 16 cores | 48 partitions 83 s after the nodes' start, and 3 or 4 leaders on every node. No violation and no client error in 332,745 inputs. No partition was unavailable for over 296 ms |
| The same with 13 nodes on 11 overloaded cores | 48 partitions, every node leads, and no violation. But inputs waited for up to 18 s while the new JVMs were cold, and 1,897 failed or had no outcome |
| `fleet` with calls, 30,000 keys and 3,000 events/s in one partition | The split took 6 s, and the longest wait was 827 ms. Beside a compilation on the same cores: 10 s and 5.2 s |
