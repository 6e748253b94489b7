# Repeating erasures after a restore

## Problem

A restore stored one request per later erasure, and the leader worked through them while it served. Testers found seven bugs in that: it deleted new events, showed and sent erased data,
overflowed an entry, erased live keys, and gave replicas different requests. Each had one of three causes: when the erasure ran, which erasures counted, and who decided that.

## When it runs

The options were compared by reasoning. Only the last was built.

| option | verdict |
| --- | --- |
| Store the cut's inbox tail with the request, and guard each reader | Every present and future reader of rows needs the guard, and the data still reaches the new archive |
| The leader erases through its log, and refuses requests meanwhile | One code path, but the new timeline's first checkpoint has the data, which extends its life in the archive |
| Only while the rows are rebuilt | Wrong for a child between cutover and activation: part of a key's rows is still in its parent's last batch |
| **While the rows are rebuilt, or before serving if the cut is within a split** | One class runs on a journal, with or without a log. The second case gets a ledger item without keys, so that `backup verify` sees it |

The scans of emits, letters, idempotency rows and outcomes are shared with operators' erasures (`ErasurePass`). Those now also share one pass among all waiting keys.
Before, 1,000 erasures took 24 s in a tester's run. Now 12 partitions kept up with an offered 1,000 per second.

A request that is unfinished at the cut is applied too. If no ledger has it, its row stays with a mark, and the first leader only deletes that row. Otherwise a polling client would be told of an erasure that no later restore repeats.

## Which erasures count

| identity | verdict |
| --- | --- |
| The ledger item's index | The bug: a recovery's timeline archives old entries again |
| The command id, in a new ledger format | Leaves existing archives wrong, and fails once the first item has expired |
| The cut's rows of finished erasures | They last two days at most |
| **The log entry behind the item: its index and term, or its command id** | No format changes. A damaged segment falls back to the item's name |

One case remains. Two timelines finish one request through a recovery from a stale copy, the first one's item expires, and its later state is restored. The key is then erased once more. That takes a copy older than a checkpoint that expiry has already kept as the oldest.

Likewise, a restore drops a key's own undelivered message only if the lost log or the key's partition has it. One that waits in an ancestor's outbox, for an erasure that never finished, creates the key again.

## Who decides

Storing the keys in the plan was the first idea. A plan lives as long as its timeline, so it would keep their names beyond the deadline, and the digests of inputs have no bound.
The plan has the streams' ends and a checksum instead, and a node that computes another result refuses.

## Measurement

Three nodes on four cores of a machine that others kept busy, 12 partitions, 200,000 keys, and a directory archive. One copy of the archive predates the erasure of 100,000 of them.
Both were restored to the same time into another archive, alternately. The commands ran without the optimizing compiler.

| version | ledger objects | `restore` on all nodes, without and with | until all nodes are ready, without and with |
| --- | --- | --- | --- |
| One task per ledger object | 69,382 | 9.5, 10.4, 9.9 s; 38.4, 30.6, 34.0 s | 23.3, 21.7, 22.3 s; 53.1, 41.5, 45.0 s |
| One task per 256 objects | 63,645 | 8.1, 7.1, 7.1 s; 22.5, 21.8, 18.7 s | 21.5, 18.6, 18.5 s; 34.8, 34.2, 28.7 s |

The cluster serves after 1.6 to 1.8 times as long. The first version took 1.9 to 2.3 times, but shared its cores with a build, so the grouping explains only part of that: one command alone went from 14.5 to 12.1 s.
The planning node reads each ledger three times: for the plan, the report and its rows. An S3 store was not measured; there, eight requests per partition are in flight.

## Archives of format 4

A cluster of the format 4 release erased and re-created 10 keys, split, erased 10 keys with calls, letters, replies and emits, was recovered, and erased 10 more.
Restores to before and after the split had exactly the 30 live keys, and nothing of the others. New nodes also started on directories that the old `restore` had written, and finished their requests before serving.
That command had already listed the 10 re-created keys, so they were lost there.
