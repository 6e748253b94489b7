# Call records

## Problem

A restore loses about a second, and a resent event repeats that second's calls under new ids. Archived intents prevent it, but each call then waits about a second for all partitions.
With default settings, the operator had to find the calls in the services' own records ([N4](bugs/N4-N5-repeats-after-restore.md)).

## What is written

The options were compared by reasoning. Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Upload the partition's segment before each call | The cut can still move back behind it, and a segment per call carries all other events too |
| One object per call | At 1,500 calls/s that is 130 million objects a day, and in a directory 3,000 syncs/s beside those of the log |
| Batches per partition, in its stream | Exact expiry by log index. But a node leads many partitions, so few calls share a batch |
| Batches per node, one object each | Up to 100 objects per second and node for `verify` and `expire` to walk through |
| **Batches per node, each of which replaces the open object with a longer one** | About one object per second at 500 calls/s, and one per 10 s at low rates. A batch uploads up to 32 KiB again |

An object is never written again after a failure or during a slow write, because the earlier request could take effect last. A batch waits a quarter of the timeout for the previous write, and then takes a new object, so one request that hangs does not cost its successors their records.

The record omits the request: the id is what a service is asked for, and the request is up to 1 MiB of data that an erasure must remove.

Three nodes with a directory archive, 10 s per rate, asynchronous calls. The writes are the renames that `inotify` saw.

| calls/s | writes per call | objects |
| --- | --- | --- |
| 10 | 0.72 | 3 |
| 150 | 0.62 | 4 |
| 1,500, in batches of 10 | 0.08 | 35 |

## When a call stops waiting

A fixed wait during an outage would limit each calling key to two calls per second, and delay its timers. So one timeout ends all waits until a record is stored in time again.
The records therefore prove nothing about completeness, and `enable-calls` stays. A call with an archived intent does not wait for its record, since its barrier takes longer. A complete cut ignores those records, which may be of calls that never passed the barrier.

## Which records are lost

The call's sequence against the header of the cut would be exact, but the planner has no rows, and later timelines reuse sequences.
A record has the commit index instead, which is exact for the leader that made the call. A later leader, a split's child or a later timeline records an open call again under its own index.
Its start time decides then: a partition's time never decreases, so a call that started before the time of the cut is in it. A tie counts as lost, which costs a needless pause at worst.

The plan copies the lost calls into objects beside it. Bounds and a checksum, as for [erasures](repeated-erasures.md), would fail in a drill, where the source's open objects still grow, and each node would read all nodes' records once per partition.

## How a key pauses

| option | verdict |
| --- | --- |
| Give the repeated call the lost id | Needs the same request, which `now` or `newId` change, and another input may place the hold first |
| An unresolved call per record | One command per call, and its result has no invocation to go to |
| Pause while the rows are rebuilt | The child of an unfinished split gets its keys' last rows later |
| **Rows that the first leader turns into pauses before any other step** | One path for all cases, in pages |

The pause counts as an operator's, so that `key retry-all` after a deployment does not release it by accident.

## After `recover`

A recovery has no plan in the archive, so each recovered partition's leader lists the records since its last surviving entry, and takes those of its own keys that it does not have as open calls.
It runs nothing else meanwhile, for at most 10 s, because a resent message could otherwise queue its call again first. A store that is down must not stop a recovery, so the partition then serves, and retries. Accepting the loss ends the search only while the store fails ([OPS5-F3](bugs/OPS5-F3-F4-unsearched-lost-calls.md)).

## As a witness of a rollback

A record has the commit index of its intent, and is stored about a second before that entry. A restarted replica therefore also compares its log with the newest records of its partition's replicas.
That detects a [rollback within the archive's lag](bugs/K5-undetected-rollback.md) exactly when a call could repeat. Reading all nodes' records since the last upload would be complete, but costs about 1,500 requests per partition at 60 nodes, in the path of every cold start. So it reads four objects per replica.

## Erasure

Objects expire by time, and the log by index. An object can therefore outlive the log entry of an erasure by up to 30 s of kept time. Expiry keeps the erasure's ledger item for that long, so that `backup verify` still names it.

## Wrong guesses

- The records were first written only at format 5, outside the timeline's directory. A founded or restored cluster starts at format 4, so a test found its first calls unrecorded. Below the timeline, the previous release ignores them, and they need no gate.
- A restore read only the records of its own and later timelines. The simulator's new checker failed in 2 of about 75 restore runs: a recovered timeline starts with an old checkpoint, and if it is restored before it has caught up, it also lacks calls that its predecessor recorded.
- Writing below the timeline needs the timeline's own object first, or a restore takes the timeline for damaged. The first write of a timeline reads it.
