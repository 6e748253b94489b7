# Timers after an outage

The deferral and the pacing that this entry describes were replaced by [work classes](work-classes.md).

## Problem

In `timer-storm`, 2 million timers become overdue while all nodes are down. They must fire within 20 s
of recovery while live input keeps a p99 of 100 ms. The first version waited 1 s and then gave overdue
timers a third of each partition's steps. It drained in 17.5 s on 16 cores, but live p99 was 5 s.

That was not only slow. Producers needed 4.5 to 6 s to resend what they had held for the outage of
12 to 16 s, so most of those inputs arrived after the grace period. A check-in timer would have fired
although its ping had been sent in time.

## How long to wait

| option | verdict |
| --- | --- |
| Until the input queue is empty | It is also empty before producers have reconnected, and whenever a producer's buffer is full for another partition. Users could not predict it |
| A longer fixed period after every election | Timers would be late after each failover |
| As long as the outage lasted, up to 8 or 10 s | Built first. Review showed that it breaks the 5 s deadline on a cluster that is healthy again and has no backlog |
| The same up to 4 s, and up to 10 s while the input rate is 1.5 times that before the outage | Built second, and wrong. In `disk --seed 2202`, 27 inputs that were submitted to the recovered cluster overtook timers that were also due after the recovery (`TIMER_ORDER`) |
| Extend it only for the timers that were due during the outage | Not built. Each inbox item would have to store that range, and a held timer would still delay its key's later timers past their deadline |
| **As long as the outage, up to 4 s. The rate only delays the start of a large drain** | Chosen |

We had let an estimate decide a key's order. Now it only schedules work: an input that arrives after
the 4 s first fires its key's overdue timers. Producers resend their oldest inputs first, so at a
catch-up rate of 2.3 times the load the period covers the first 9 s of an outage. A later ping no longer
cancels a timer that came due during the outage. The extension had only moved that boundary to 23 s.
A drain counts as large from 32,000 keys per partition; a smaller one ends within 2 s.

Review then found that a postponed timer, whose old hint is overdue, waited for the storm although it
was due after the recovery: 7.4 s in virtual time. Preloading now moves such hints out of the storm, as
far as it gets before the drain starts.

The second version exposed two flaws. The outage was measured from the last log entry, so an idle
partition took hours of idleness for an outage; it is now also bounded by how long the replica has
seen no leader. And a change of leader ended the period; the partition's header now stores it. At first it stored
only the current end, so a new leader could not extend it. In a run where one node won all elections and
then handed partitions over, those fired their timers amid the backlog, and live p99 was 840 ms. In
another, with a slow catch-up, some partitions ended the period early and live p99 was 4.5 s. We guess
that two consecutive samples were low there, so an extension now spans four. Preloading now also waits
for the end of the backlog, whose CPU it had been taking.

A fixed 10 s also left no margin in the scenario: its 10,000 texts need 10 s at the service's rate
limit. We spent two runs on CPU before we noticed that bound.

## The cost of a firing

With 2 million timers due at once on a warm cluster (`bin/bench --timer-burst 2000000 --rate 150000`),
all had fired after 3.0 s. After a restart the rate was a third of that, and 31% of a node was
RocksDB reading the keys' rows in random order. Single runs on a busy EPYC (family 26), 16 cores, with
the period at 10 s:

| change | drain, s | live p99, ms | share of `RocksDB.get` |
| --- | --- | --- | --- |
| the longer period alone | 21.4, 20.5 | 144, 119 | 31% |
| indexes outside the block cache (`state-store.md`) | 21.8 | 177 | not read |
| also: preload during the period, and pacing | 19.2 | 126 | below 21% |

The machine's load varied between 33 and 68 in these runs, so they do not separate the changes.

- **Preloading.** The grace period is idle once the resent inputs are done. The leader uses it to read
  the overdue keys into its cache.
- **Pacing** reuses the calls' pacer (`backlog-pacing.md`), with a floor that still meets the deadline.
  Timers that come due under a healthy leader are not paced: their 5 s promise comes first.

## The last texts

One run drained in 19.9 s, although 99% of its timers had fired after 15 s. The service's log showed
why. Texts that had been throttled six or seven times had reached a backoff of up to 5 s, and the last
135 arrived over three seconds in which the service was almost idle. `Retry-After` now replaces the
backoff; the circuit breaker still protects a service that refuses everything. Most partitions had also
waited for the whole 10 s that a resend could last, so that limit is now 8 s.

## A stall that was not the storm's

One of three runs once had a live p99 of 171 ms, from half a second of stalls in most partitions. A second
scenario shared its disk. On that disk, writing and syncing 2 GB of other files delayed two of 2,600
small fsyncs by 285 ms, against 4 ms without it. That shows a sufficient cause, not the actual one.
Scenarios with a limit on latency now have the disk to themselves. Seed 7203 then had a live p99 of
324 ms, while builds ran on other cores and the host withheld about three. The resend took 8.5 s, and the
drain's floor of 17,000 firings per partition and second kept the slowest live input near 200 ms.

## Slack

A profile of that seed showed why three cores mattered: during the drain, the nodes and the recorder use
14 of the 16. Single runs, beside another scenario on the other cores:

| change | compaction's cores in the drain | drain, s | live p99, ms |
| --- | --- | --- | --- |
| before, with compaction's new rate limit | 0.2 to 1.9 | 16.8 | 83 |
| No early compaction after a start (`checkpoint-scheduling.md`) | 0.7 to 1.2 | 17.6 | 53 |

The second run also cached the first stored hint after a cursor, to save a RocksDB seek in every round
(4% of a node). The seeks stayed at 6%, we think because stored hints keep coming due, so that was removed.

## Still marginal

Seed 8202 then missed on a quiet machine, with 124 ms. One node had won every election, and returned
partitions to a cold node after the first timers had fired; two of them stalled for 230 ms. Live p99 in
ms, each run alone on 16 cores:

| commit | change | 8201 | 8202 | 8203 | 8204 |
| --- | --- | --- | --- | --- | --- |
| `f3c976d` | | 73 | **124** | 47 | |
| `baea8a5` | Return partitions at once after an outage; read stored hints ahead; a lower floor for a drain that starts early | **1,063** | **7,065** | 71 | **4,291** |
| `2d8ec4a` | The gradual return again; the grace period survives an early handover; count a storm in steps | **1,784** | 62 | 51 | 34 |

- **Returning at once was a mistake, and a useful one.** Leaders handed over before they had served, which
  lost the grace period ([bugs](bugs.md)). In the two worst runs, timers fired after 1.4 and 2.1 s.
- **We blamed it for the slow resend too, wrongly.** Seed 8201 still needed 9 s without it, at 80,000 to
  175,000 inputs/s. The first row's 8202 had reached 270,000, with one JVM leading everything. Whether the
  read-ahead or the other changes slow a cold node is not known; none of them was measured alone.
- **The two limits conflict once the resend takes over 8 s,** because the drain needs 10 of its 20 s.
  No pacing can fix that. Of the 13 s that producers have to resend, 7 are the nodes' start, and the JIT
  compilers take 3 to 7 cores during the resend.

## What the resend competed with

Seed 8201 failed twice more on `2d8ec4a`, with 704 and 2,871 ms, while other work used the machine's other
cores. We profiled the second run. In the first 8 s the nodes used 100 core-seconds: about 35 for the JIT
compilers, and 12 for preloading, which began when the grace period ended. The acknowledgements then fell from
140,000 to 100,000 a second. Preloading stopped with the first firing, far from done, and `RocksDB.get` took
21% of the drain, at about 14 µs per key. Its profile was flat: filter, index, block cache and block each
missed the CPU's caches, because due times are unrelated to key order.

| option | verdict |
| --- | --- |
| Scan all of a partition's key rows | Not built. Cheapest here, but its cost grows with the keys that are not overdue |
| Fire in key order | Not built. The index's deletions would become random instead, and the saved progress coarse |
| **Collect 32,000 keys in a heap, and load them in key order, also during the drain** | Chosen. The first batch also counts the storm, which removed a cursor |

That alone cut the loading of all keys from about 40 core-seconds (extrapolated from 16 s of the run) to 21, of
which the heap takes 4. We had expected a quarter. A key is still looked up in the filter of every checkpoint file.

| build | seed | outage, s | resend, s | drain, s | live p99, ms |
| --- | --- | --- | --- | --- | --- |
| `2d8ec4a` | 8201 | 14.0 | 9 | 19.4 | **704** |
| `2d8ec4a`, profiled | 8201 | 14.0 | 13 | 17.2 | **2,871** |
| loading in key order, profiled | 8201 | 14.6 | 5 | 17.4 | 55 |
| the same | 8202 | 10.7 | 5 | 17.2 | 55 |
| the same, with an AOT cache | 8201 | 11.3 | 3 | 15.7 | 30 |

These are single runs, and the host became faster between them: the third was ahead before any key was
preloaded. Only the core-seconds can be credited to the change.

- **The JDK's AOT cache** cut a node's start after the heap's pre-touch from 3.5 to about 1.7 s. We had trained
  it on a node of the `timers` scenario under load, which is the best case. It is not the default, since it needs such a
  run for every JDK and application. The pre-touch itself took 2 to 6 s on this virtual machine.
- **Building only the `server` subcommand** avoids most of the 0.8 s that picocli had taken of each start.
- **A partition cannot tell that the resend is over.** A producer's buffer holds most of its backlog, so partitions
  catch up seconds apart, and the first to finish started its storm on the CPUs that the others needed. A resend that was
  seen once now counts for the whole 8 s. A flag from the producer would be exact, but the drain would end no
  sooner: its floor is set to end at 18 s either way.
- **A storm took its own firings for a resend** ([bugs](bugs.md)). That probably explains a pause in seed 8202: 80,000 firings in one
  second and 18,000 in the next.

The last three changes were not measured alone. [Testing](../docs/testing.md#results) has the runs with all of them.
Seed 8201 also passed beside a benchmark of 150,000 events/s on other cores and the same disk, which resembles the
load during its failures: an outage of 13.8 s, a drain of 18.4 s and a live p99 of 45 ms.

## What the scenario measures

Its p99 once counted from the first firing. That rewarded a deferral, and without one it only measured the inputs that had been held for the outage.
Every figure now counts from the nodes' start or readiness. The resend ends when each partition has acknowledged one input within 100 ms. A
system could postpone that moment, so it has the drain's limit of 20 s, and a second producer without a backlog is measured throughout.

## Where the storm's time goes now

Single runs of seed 3403 on 16 cores of a busy machine, in seconds from the nodes' start:

| | first acknowledgement | ready | last firing | no backlog | live p99 after the resend, ms | p99 of the new producer, ms |
| --- | --- | --- | --- | --- | --- | --- |
| With the warm-up of handlers | **7.0** | 7.0 | **30.0** | 30.0 | 76 | **480** |
| Also the leaders' replay first, and four times the budget's floor | 5.9 | 13.6 | 32.2 | 37.8 | 32 | **664** |

The first run drained in 23.1 s from readiness, against the limit of 20. The second one's 18.6 s is no gain: one node was ready late.

- **The optimizing compiler** took about two cores per node for the first 10 s, over half of each node's time. The workers got about one.
- **Reading in storage order is not built.** The row reads of all three replicas were about a seventh of the nodes' time during the drain, from
  the page cache. Rows are no longer sorted by key, so it would need reads that are sorted and merged by file offset. It should matter more after a power loss.
- **A higher floor is not on main.** The cores were saturated, so it took them from the resend, which fell from about 95,000 to 45,000 inputs/s and ended 15 s later. That
  run also had only two nodes for its first 6 s.

## After the restart's fixes

Single runs with [those fixes](startup.md#what-we-removed) and the periodic checkpoints, on 16 cores of which other work took about a third. The nodes' threads waited for a core two to three times as long as they ran.

| seed | build | first acknowledgement, s | drain, s | resend, s | live p99, ms | p99 of the new producer, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4101 | Only the fixes of the heap and the client; profiled | **7.4** | **29.0** | **28.3** | 49 | **843** |
| 4102 | The same, not profiled | **7.1** | **31.4** | **32.4** | 46 | **655** |
| 4105 | All but that of the elections | 4.5 | **23.6** | 17.9 | 67 | **456** |
| 4103 | The same with three compiler threads instead of 12 | 4.6 | **33.2** | **29.2** | 83 | **476** |
| 4104 | Also with `FreqInlineSize=100` and `InlineSmallCode=1000` | 4.8 | **23.5** | 10.5 | 82 | **352** |
| 4106 | `67c835c4`: all fixes, default options, no periodic checkpoints | 5.1 | **21.0** | 14.9 | **109** | **463** |

The other work varied between the runs, so 4103 and 4104 prove nothing about their options. In the first 10 s after the replay of 4105, a node spent 20 CPU seconds in the optimizing compiler, 10 in its workers and 1 on row reads.
In the next 10 s it spent 9, 12 and 3. **Reading in storage order could thus save under a tenth,** and is still not built. The drain reaches 145,000 firings a second only once the compiler has finished. The new producer's input
queues behind the resend, whose credit aims at 100 ms; letting it pass would change the order on which `QueuedArrivals` rests.
