# Thresholds of the runtime's heuristics

The manual states what a user can observe and act on. This entry has the internal rules behind that, as of format 4. They are no part of the
contract, and the [other entries](README.md) have their reasons and measurements.

## Moves of replicas

A new replica joins as a learner, copies the partition, and is promoted before an old one is
removed and deleted. Clients follow by themselves. A node receives at most two partitions at a time
and sends at most two; repairs and drains do not wait for those, and among themselves a node sends two and receives four. No other move starts while one of them runs. Only as many replicas move as bring the new nodes up to the average, and a
[hot partition](../docs/cluster.md#leaders) stays if another can move instead. The busiest
partitions move last, and a node's first five start two thirds of `cluster.rebalance-delay` apart, so
that its handlers are compiled before it leads much. Repairs and drains do not wait.

A replica is in sync while it is healthy, receives entries within 0.5 s, and has them on disk within 1.5 s.
An old replica that works is removed only while all others are in sync. A move that waits for this after
its copy does not count toward the two. A replica that replaces a dead one votes once it has the log, even if it has not applied all of it.

A receiver needs twice the partition's size above `limits.min-free-disk`, after the other copies that it is to get. That size is
its rows plus its retained log, as its leader reports them. While no disk is low, one node at a time is tried without that
space. Other moves wait until a node has it.

While all old replicas are in sync, a learner gets the log at 5 MiB/s plus twice the rate at which it
grows. A leader that moves hands over once, after its successor has been in sync for 3 s.

State, timers, inboxes, open calls, deduplication state, dead letters and unacknowledged emits all
move, and so does the retained journal. That is usually the largest part, up to the partition's share
of `log.retention`, and is sent at 20 MiB/s per replica, or at full speed to replace a dead node. On the new node it counts as newly written,
and expires like the rest of the log. A replica that stays on its node but needs a snapshot, after a
lost disk or a long outage, gets only the rows, so that it votes again sooner; its journal starts
there.

A rebuild or drain goes to another node if its receiver has copied the partition, but is not in sync after 30 s, as with a slow
disk. The controller logs that node, and prefers all other receivers for 5 minutes, or until it is in sync.
A move that has left two receivers has no such timeout.

## Balancing of leaders

Leaders measure their handler runs per second. A node gives a partition away once it has had over
40% more load than another replica of it for a whole minute (longer above 400 nodes), unless the
receiver would end up the busier one. Shorter bursts move nothing. A node keeps its busiest
partition, so one with a hot key sheds the others.

| case | rule |
| --- | --- |
| A node is somewhat slower than its peers | If the commit latency of most of its partitions has been 50% and 3 ms above another replica's for most of 24 s, it gives that one a partition. For 5 minutes, its lower load is no reason to give it one |
| A whole copyset is saturated | If all its nodes have been that much slower than all nodes of another copyset for a minute, it moves a partition of median load there. That needs half a core of work per node, and no other move or split. Nodes stay within a quarter of the average replica count |
| The leader of a hot partition fails | The partition stays with its new leader, and the restarted node gets lighter ones. Hot means over 2,000 runs/s, three times the average, and most of its node's load |
| A node gains or loses replicas | Its partitions are not balanced until its moves have ended |
| Several transfers are due | A node receives one every 10 s, and none while it leads a hot partition |

## Slow nodes

Each node compares itself with the nodes that share its partitions, except those that are silent or decline partitions themselves. A fault or a load that
all share moves nothing. If fewer than a majority of its peers can take over, they need 40% idle time. It logs a warning with the cause.

A node is *starved* while a hypervisor or other processes take a quarter of its CPU time, or its event loop is 40 ms late.

| for over a second, the node has | and its peers have | result |
| --- | --- | --- |
| Log syncs that take 100 ms, or an event loop that is 40 ms late, as under a CPU quota. During a partition's copy, 500 ms | a third of that delay at most | It hands over all partitions |
| Links that queue for 40 ms, and carry less than a link has carried without a delay, or than a quarter of a probe's result | a third of that delay at most | It hands over all partitions. If no follower is in sync, it steps down, which is a [failover](../docs/cluster.md#failover) |
| Input that waits, on Linux | 20% more of their CPU time idle, and are not starved. Time that a hypervisor or a CPU limit withholds is not idle | It hands over a quarter of its partitions every 0.75 s while input waits, and keeps the busiest unless it is starved |

The node keeps replicating, and leads again after a total of 10 s in which the cause is absent, or most peers share its delay. `dockslip_slow_hold_seconds` shows what remains. That time grows fourfold, up
to 10 minutes, if the cause returns within a minute. It also leads again if its peers are unreachable, or overloaded without idle CPUs for
10 s, or for 1.5 s once the cause is absent. A quarter of its CPU time being taken, unlike that of half its peers, also counts as
the cause. Its partitions return over 6 s, and only while it keeps up. A slow node keeps a partition whose only successors are slow or saturated too.

Links that have never carried more, and have over a fifth of the bandwidth between the peers, look like a large transfer.
The rule below then applies.

While heartbeats queue behind transfers whose bytes keep arriving, there is no election for 10 s. That limit doubles whenever the next leader exceeds it too.
A replaced leader gets its groups back after a minute.

## In-place restores that look intact

A restore that overwrites files in place, as `rsync --inplace` does, can look intact in these cases. As with a snapshot, only the archive
and peers detect it then, so **restore into an empty directory, or run `mark-restored` before the start**.

| backup | looks intact if |
| --- | --- |
| Of a running node, restored after a crash of that same process | The restore resets the time of the link `log/generation-*`, as `rsync -a` does, and `log/identity` has changed since the backup: by `--ignore-times`, by `--checksum` with truncated times, or by a change of owner, mode or label |
| The same | The restore sets that link's time to anything but the original, exact or truncated to milliseconds or seconds. Or the file system cannot set a link's time in microseconds |
| From before the upgrade from format 1 | The restore deletes that link, as `--delete` does, and this version has never opened the directory |
| Any | The file system records no creation times, and the restore skips `log/identity` and replaces or deletes that link |

## Service functions

Per service, a node lets about one function per core compute at a time, and up to eight more while those
run for long. Blocked functions do not count. An attempt that gets no core within half of its timeout is
`NOT_PROCESSED`. One that waits for a core after it has blocked sees its interrupt when it gets one.

| a function | result |
| --- | --- |
| has waited for a lock of the application | It needs a core to take the lock, and gets the next one. A handler that queues behind it waits too |
| blocks in native code, or loops inside the JDK after its stop | Up to 16 of them per core do not count |
| still runs after its stop | Retries of its call on that node do not start, and count as stopped too. The call then needs `key resolve-call` |

Under a rate limit, an attempt that waits over 10 ms for a core uses another permit before it starts.

## Memory for responses

Until they commit, the responses of all services share a pool of a quarter of `limits.buffers`, in addition to that
limit. Each service can always use 4 MiB. An incomplete HTTP response counts as up to twice its received bytes. Once three
quarters of the pool are used, it needs its `Content-Length` to continue, or 1 MiB if it has none or is compressed.

| condition | result |
| --- | --- |
| A service's uncommitted responses, and those expected from its recent sizes, reach 64 MiB or the pool's size | it gets no further attempt |
| The pool is full, and an HTTP response is compressed or over 8 KiB | the node stops reading it. Its timeout restarts once there is room |
| The pool is full | no service function starts, or resumes after it has blocked. Its timeout continues |

## Failing services

Each failure lowers a node's concurrency limit for the service, down to single probes, and an answer restores it. Timeouts lower it
only once four times `maxConcurrency` attempts in a row have failed, or at once if the service is at-most-once. Calls wait in three queues:

| queue | calls | slots, of `maxConcurrency` |
| --- | --- | --- |
| Live | first attempts, and two retries after fast failures | any, and three of four turns |
| Backlog | the calls of overdue timers, and after them the calls that have failed three times | any; a quarter for the failing calls |
| Timed out | calls whose last attempt has failed after over half of its timeout | a sixteenth, and up to half while a quarter stays unused |

In the last two queues, calls with fewer attempts go first. The failures of failing and timed-out calls lower only their own limits.

First attempts cannot be told apart: while those that will time out hold every slot, other calls wait. Once a quarter of
`maxConcurrency` have timed out within two timeouts, a quarter of the slots is reserved for new calls. Of the live calls that have waited for over 1 s, the
oldest get an eighth, and then the newest go first. Those that arrived with one that has timed out come last.

A burst of such calls thus delays later ones by about one timeout, once. Healthy calls within the burst wait one more timeout for each 0.6 times
`maxConcurrency` calls that hang ahead of them. A steady stream of them delays others only near or above `maxConcurrency` per `timeout`. Lower the `timeout` then.

A partition keeps up to 8 MiB of a service's failing calls in memory, about 16,000 small ones. Further ones wait on
disk, and get turns of 10 s in memory, so their retries can be further apart than the backoff. A
[wait for a refusal](../docs/calls.md#refusals-after-an-unknown-outcome) continues on disk, but a planned handover restarts it there.
A call that is first refused after it has waited on disk is treated as if it had had the latest `UNKNOWN` attempt of any call that
the partition has moved there.

Calls that have waited for over a second are a [backlog](../docs/overload.md#work-classes), and yield to live input. On top of the rate
of new calls, a node sends a service 5,000 of them per second for each core of its budget for backlogs. The drain starts at that
budget's floor, which is 625 calls/s for each thread that the node's leaders can use.

## The row index

When a
partition's index outgrows its share of `limits.row-index`, it moves to a file of 16 bytes per row, and keeps under
a byte per row in the heap. A read from the store then takes two system calls instead of one, and a start reads
only the part that belongs in the heap.

## Stopping a run

Garbage does not count as retained: a run that seems to exceed the limit is suspended during a
collection, and stopped only if it still does. The limit is never below a sixteenth of the heap.
If other runs may account for the growth, none is stopped before five eighths of the heap are full.
Runs that were stopped together are repeated one at a time, so only the one at fault is quarantined.
Threads that the application starts are stopped once they have filled three quarters of the heap, and
only while they keep allocating.

A stop runs `finally` blocks. It strikes between two iterations of the outermost loop that is making
progress, or else at any method entry or loop of the application and its libraries. It spares class
initializers, and lets a `close` method finish unless that seems endless too.

A slow run or service function reserves what its predecessors allocated, and a collection ends a wait that only garbage has caused. `HttpClient`
responses from before the latest collection count only if half of the heap may be live.

## Credit

Each answer tells a producer its rate. It keeps that rate in flight for its round trip plus 100 ms, up to 2 MiB per partition, so
distance does not lower its part. Only a queue lowers the credit. A new client, and every client after a change of leader, starts
with 64 inputs per partition until the first answer.

The queue is longer than 100 ms in these cases, and all input of the partition waits in it:

- Single events overload the partition: about 1 s.
- Many producers start a large burst together: each can send what an idle partition would run in 100 ms.
- The leader changes under overload: for some seconds, until the new one has measured its senders.
- Handlers are slow, and producers many: each may always have one input in the queue.
- A node leads dozens of saturated partitions, which take turns on its threads. Each producer's first window applies per partition, so with slow handlers
  the queues can hold [several seconds](../docs/performance.md#overload) when an overload begins.

## Work classes

A partition divides its time among four classes, by weight. A step costs its time plus its bytes in the log. A class that needs
less than its part runs at once, and leaves the rest to the others. Nothing needs configuring.

| class | work | weight |
| --- | --- | --- |
| Obligations | due timers, call timeouts, and the runs that follow a call's result | 8. It doubles with each 0.5 s by which a timer is late, up to 64 |
| Admission | new input and messages | 8 |
| Backlog | inboxes, and timers that are overdue from an outage | 1 |
| Maintenance | trimming outputs, and deleting outcomes and expired producers | 1 |

Only as many partitions as the node has worker threads work off their input at a time, in turn. The others still handle their commits,
reads and obligations, so those do not wait for every saturated partition.

Backlog and maintenance also share one budget per node, with the [calls that have waited](../docs/calls.md#after-a-services-outage). It is unlimited until over 5% of
the commits of input take 20 ms longer than the node's fastest recent one. It then falls, down to an eighth of the threads that the
node's leaders can use, which those with a backlog divide among themselves, and returns within a few seconds once the delay ends.

## Budgets of `limits.buffers`

Any partition may use half of each budget, and the other half is reserved in equal shares. Each share can be exceeded by one item, and the sizes of objects are estimates.

| budget | percent | when it is used up |
| --- | --- | --- |
| Queued requests | 18 | they are refused; input already at half |
| Unsent responses and messages | 18 | requests are refused; reads already at half |
| Blocked handler runs, as their input and 8 KiB | 18 | the partition starts no run |
| Uncommitted log entries | 12 | the partition starts no run |
| Committed entries that are not yet applied | 12 | they stay in the log |
| Calls in progress | 12 | further calls wait on disk |
| Senders of single events that wait for an outcome | 4 | they get `accepted` at once |
| Cached producers, and timers that [wait for buffered input](../docs/guarantees.md#timers); runnable keys | 3 each | they are read from disk |

## Disk space

Rows in memory take at most half of the free disk space, so that their checkpoints fit. A compaction is
aborted once it has used two thirds of the free space. Until there is more, its partition is read more slowly,
and its deleted rows may keep their space. The space of deleted keys is freed by copying the rows beside them,
in steps of at most a third of the free space.

## Journal reads

A read waits for one commit. Meanwhile, separate threads read and decode each log entry that holds one
of the key's records, so the partition keeps running. A key with few events needs a disk read for each
record.

Records hold only differences, which a read undoes on the key's current state. The leader remembers the
state at the end of its last 64 pages; any other page token first costs a read of the newer records, from the nearest of those.

A leader indexes its recent records in memory, and reads up to 32 of them in parallel. The index takes
4 bytes per record and 64 per log entry, up to 4 MiB per partition and 1/32 of `limits.dirty-state` per
node. Older records, and those of an earlier leader, need about 20 serial disk reads per 100.

A record in the archive takes two ranged reads of the store, so a remote store's latency decides how long a page takes.

A partition serves 8 reads at once, and a node 32; the client retries the others.
[An earlier version](../journal/earlier-figures.md#journal-reads) read 100 records from the log with a p99 of 21 to 38 ms under load.

## Kafka sources

A source position's token holds the topic's id, the first run's start offset, Kafka's leader epoch, a checksum of the last
record and a digest of all. Every second, the source also commits that digest to the consumer group `dockslip/CLUSTER-ID/NAME`, for which
it needs the `Read` permission. Kafka's tools show its lag there. A restore of Kafka rolls the group back with the topic. So at each start and
after each new connection, the source reads again its last record and all that the group does not cover, and stops if they have changed.

## Kafka sinks

An instance whose commit takes over 5 s leaves the subscription until Kafka answers, so that a successor gets all partitions. The check for markers asks
each partition's current leader, also while a former one is cut off from Kafka's controller and still answers.

If a connection closes while a transaction ends, the sink starts a new producer epoch, so that a delayed request cannot end a later transaction.
