# Checking the promises on real processes

## Problem

The simulator replaces RocksDB, Netty, HTTP and threads, and its authors know the engine. A second
check has to run the shipped processes at 50,000 events/s, and take its expectations from the
documentation alone. The checkers were written from the API's Javadoc and the manual,
before reading the engine, Raft or storage.

## Design

These options were compared by reasoning, not by measurement.

| question | chosen | rejected |
| --- | --- | --- |
| How to learn a key's true history | Each invocation emits a receipt with a version and a chained checksum. Every check is then a pass over the history, including linearizability | Searching for a linearization does not scale to millions of events. Reading the journal trusts the system under test |
| How to tell a duplicate call from a retry | A request holds its input id, the key's state and the invocation's time, so it matches at most one receipt | Counting ids misses a call whose invocation another input overtook |
| How to reach a zombie | A client whose network reaches one node keeps requests in that node's sockets | An ordinary client moves to the new leader, and the zombie wakes to nothing |
| Clocks and disks | One preloaded C library with a mapped control file | Injection through the embedding API adds switches and misses RocksDB. libfaketime covers only clocks, and loop devices need root |
| Network cuts | Proxies that hold bytes per direction, and deliver them late | Closing connections tells both sides at once, which a real cut does not |
| Storing the history | In memory, as lists of records; the three largest are [packed](#the-cost-of-recording-and-checking) | Files make doctored histories harder to write |

Two stalled disks test fsync without a power cut: any acknowledgement in that time preceded a
majority's fsync.

## HTTP and Kafka

Only the Java client was recorded under faults, so HTTP and Kafka rested on their modules' tests, with
few keys and no timers, calls or concurrent clients. Their clients now write into the same history, on
the same keys, so every existing checker applies to them. They were written from the manual and the
OpenAPI document.

| question | chosen | rejected |
| --- | --- | --- |
| What Kafka's acknowledgement means | Only that the event must be processed in the end | Recording it as accepted: the order of inputs and timers, and the silence without a quorum, depend on arrival at the cluster |
| How to check a second subscription | Compare each key's receipts with the Java consumer's, which the other checkers have examined | Running all checkers on each subscription triples the time, and adds only the delivery times |
| How to test "not applied" | Abandon some requests after a failure | A client that always retries never finds out |
| How to test deduplication without a lost answer | Repeat old requests, also with other bodies and keys that must never be applied | Waiting for a kill to hit the few milliseconds between commit and answer |

Bugs were put into the product on purpose, one to three per short run, to see the checks fail end to end:

| injected bug | reported by |
| --- | --- |
| The predecessor of an event is not checked | `INPUT_ORDER` |
| Idempotency keys are not remembered | `INPUT_AT_MOST_ONCE`, `INTERFACE_CONTRACT` and six others |
| The sink stores no cursor | `SAME_EMITS` |
| A journal page has no next page | `COMMITTED_JOURNAL` |
| A superseded cursor is not fenced | `INTERFACE_CONTRACT` |
| The source reads aborted records | `INPUT_AT_MOST_ONCE` |
| A batch does not store its last position | `INTERFACE_CONTRACT` |

The scenario found one wrong status ([bugs](bugs.md)), and no lost, repeated or reordered effect. Mistakes
in the test:

- It did not expect the outcome `unknown` with a 409 for a batch that follows a failed one. That answer
  is true, and the manual now mentions it.
- `rebalance` counted requests that HTTP senders address to a removed node on purpose as client errors.
- At 1,000 events/s, the short version took 118 s on two cores, and timed out on two that other work
  saturated. CI runs it at 200 events/s and with fewer faults, in 55 s.

On cores that other work saturated (load average 50 to 130), six full runs reported `TIMER_ORDER`, and
five `TIMER_DEADLINE`. Each printed example lies within a series of elections that no injected fault
explains. The checker does not excuse those, so judge these two promises only on cores of their own.
On 16 such cores, two of those seeds passed: `interfaces` at 20,000 events/s and `zombie` at 30,000.

## Operator commands and deletion

No real-process history had a command or `deleteKey`. The ledger's checkers need a version that only
grows and inputs in order, and a deletion or a redrive breaks both. Teaching them exceptions would have
loosened them for every scenario, so these operations got a key type, a mock service and five checkers of
their own. The checkers were written from the manual and the Javadoc, before reading the engine.

- Each key has one client, so the checker knows exactly when nothing may resume it. Races come from
  pairs of concurrent commands, and from the client's retries after a failover.
- A handler fails until a time in its event, which stands for a deployed fix and needs no channel to
  the nodes.
- A successful redrive gives only a lower bound on runs: its retry can redrive a letter that has failed again.

`RepairPromiseTest` shows that each check can fail. Five bugs were also put into the engine, one at a time,
and run with `operator --short`, the first four with a kill:

| injected bug | violations |
| --- | --- |
| `deleteKey` keeps inline timers | 1,954 of `DELETED_KEY` |
| A redrive resumes its key | 282 of `PAUSED_KEY` |
| A redrive drops its call results | 6 of `RESOLVED_CALL` |
| A discard does nothing | 83 of `DEAD_LETTER_OUTCOME` |
| Commands are answered before their commit | **none at first**, with a kill or with five cuts; then 8, 1 and 0 in three short runs, and 29 in a full-length one at 500 events/s |

Every command had directly followed an answered read. An isolated leader answers no read, so it never
got a command. Clients now wait up to 200 ms before each one, and the short run has a symmetric cut.
With a kill as well it took 61 s on two cores; without one, and without delays at its end, it takes 23 s.

The engine passed: `operator` at 50,000 events/s on 16 cores with seeds 6101 (before the delays) and 6106,
which had 76,841 successful, 57,494 refused and 907 unanswered commands. So did short runs of `rebalance`,
`disk`, `random` and `external --all-interfaces` with `--operator-commands`.

## The cost of recording and checking

The check of 6.9 million inputs took 59 s, mostly on one to three threads that waited for memory. It now
runs on all cores. During a run, the recorder's collector copied every observation, which stalled the
clients whose latency is measured, so inputs, outcomes and receipts are now packed into byte arrays.
With both changes, twelve runs of 2.5 to 12.4 million inputs took 2.7 to 3.8 s per million, against 8.6
before. The earlier figure is one run on cores that other work shared, and the changes were not timed
separately.

## The `interfaces` scenario at 50,000 events/s

With `--operator-commands` on 8 cores, three of three seeds failed. No checker, limit or rate was changed
to fix them.

**Seed 7201 exhausted the recorder's 8 GB heap.** The receipts of the HTTP and Kafka subscriptions were not
packed. After 10 million inputs they were 68 million objects, and 2.4 of 4.7 GB. Above its soft limit of
4 GB, ZGC collects continuously: in the failed run it had used 515 CPU seconds after 470 s. These receipts
are now packed, and all packed lists are outside the heap, where they take about 240 bytes per input. The
heap then held under 2 GB after a collection. The JVM limits that memory to the maximum heap size.

**Seed 7202 never caught up after its warm-up, and its HTTP subscriber lagged.** These have two causes:

- The scenario uses about 9 cores once the JVMs are warm, before Kafka's share, and 12 while it catches up:
  3.3 for the recorder, 2.2 per node, 1.5 for the connector and 0.9 for the broker. HTTP is a tenth of a
  node's time, and the profiles showed no retry storm. It still fails on 8 cores, so the manual asks for 16.
- The load emits about 72,000 receipts/s, and the subscriber read 74,000/s from an otherwise idle cluster.
  It spent 49% of its time waiting for the node, and 47% building a JSON tree and converting its values.
  The node also built a tree per payload. Validating and copying instead takes 2.0 to 2.4 µs per emit,
  against 3.4 to 4.4 (four alternating rounds in one JVM). With both trees gone, the subscriber read
  160,000/s on 16 cores; the earlier rate is from 8, and the harness's part was not timed alone. On 16
  cores, the wait for the last effects fell from 82 s to between 12 and 24 s.

**Seed 7203 lost all 13 leaderships at once without an injected fault,** and then reported `TIMER_ORDER` and
`RESOLVED_CALL`. The peer proxies and the mock services run in the recorder's JVM. That run has no GC log,
so both symptoms were reproduced, at 20,000 events/s with the unpacked history and a 1.6 GB heap:

| proxies | longest allocation stall | leaderships lost in the last two minutes, without a fault | attempts logged after the window | of those, during a stall of a mock service's thread |
| --- | ---: | ---: | ---: | ---: |
| virtual threads | 3.0 s | 478, often 13 at once | 189 | 189 |
| platform threads | 2.4 s | 0 | 1,321 | 1,317 |

A virtual thread allocates when it blocks, so an allocation stall cut every link. The new leaders then
began the documented grace period, in which inputs precede timers. The proxies now use platform threads and
allocate nothing per message. A stalled service logs a request later than it arrived. The other four late
attempts were 2 to 18 ms late, in the first 2 s of load on cold JVMs; where they waited is not known.
In the three runs after the fixes, none of 201,265 attempts was logged 1.25 s or more after its call's first.

Moving the proxies and services to another process would also isolate them from safepoints, which had
reached 411 ms. It was not built: after the fixes, no allocation stall and no safepoint of 100 ms occurred
under load on 16 cores, except one safepoint of 114 ms in the last run below.

| version | cores | maximum heap | seed | acknowledged | result |
| --- | ---: | ---: | ---: | ---: | --- |
| before | 16 | 31 GB | 7201 | 9.2 M | passed |
| before | 8 | 8 GB | 7203 | 7.5 M | **`PROGRESS`**: the warm-up's backlog outlasted 90 s |
| after | 16 | 8 GB | 7201 | 11.2 M | passed; the last fault and its backlog took 73 s |
| after | 16 | 8 GB | 7202 | 8.3 M | passed; 23 GiB resident in all |
| after | 16 | 8 GB | 7203 | 7.9 M | passed |
| after | 8 | 8 GB | 7203 | 8.2 M | **`PROGRESS`**, as before |
| `bdc8420` | 16 | 8 GB | 7201 | 8.1 M | passed |
| `bdc8420` | 16 | 8 GB | 7202 | 9.3 M | passed |
| `bdc8420` | 16, shared | 8 GB | 7203 | | **`PROGRESS`**: the last fault did not end in time |

Benchmarks ran on the machine's other cores, and low-priority work on some of the 16. The last run shared
its cores with a full build at normal priority, at a load average of 77.

The runs marked "after" precede conditional key commands. With those, a refusal reached the harness without
a `CompletionException` around it, and ended its operator. The short `operator` run failed, and the harness
now accepts both forms.

## What `timer-storm` counts as live latency

The requirement is a p99 of 100 ms for live input while the timers drain. `live_p99_ms` covers the
inputs that are scheduled from the first firing to the last, from their scheduled time. Inputs of the
outage itself are not counted, but later ones wait behind them in the producer. That wait looked
unfair, and was reviewed. The measure stays:

- A user sees that wait, and the timers lengthen it, since they take capacity from the backlog.
- Without it, a cluster that serves its timers first and starves the backlog would pass. That is the
  failure which the scenario exists to find. `live_p99_after_catch_up_ms` has this flaw, and no limit.
- The limit can be met: overdue timers may wait, for a bounded time, until the backlog is gone. That
  time counts against `drain_ms`, and `first_firing_ms` shows it.
- Counting from the recovery instead cannot be met by any cluster. A 15 s outage leaves 750,000 inputs,
  over a second of work even at saturation, and 1% of a 20 s drain is 0.2 s.

## Bugs in the system

They are listed in [bugs](bugs.md), with a review of the test changes below.

No complete history shows a lost, repeated or reordered input, emit, message or call. Two runs
(`hot-key` seed 2, `random` seed 22) timed out with effects still pending, so they prove nothing.

## Mistakes in the test

- Timers appeared to fire 0.4 ms early. The recorder's clock took its origin from two readings with
  class loading between them, and trailed the wall clock by 0.2 ms even when measured alone. It now
  takes the best of 100 samples and trails by 0 µs. The checker still has no tolerance.
- The cluster counted as healthy 5 s after a fault, while the producer and the consumer were still
  working off its backlog at full capacity. `overload` then reported 40,037 late timers; the three
  examples had fired within 0.8 s and waited for the consumer. Until the backlog is gone, a timer
  is now judged by its invocation's time, and a backlog that does not go away is a violation. Some
  results below come from a version that checked no deadline in that time.
- The recorder's G1 pauses, 50 to 300 ms every second or two, counted as latency. It now uses ZGC.
  Without a soft limit that grew to 20 GiB per run.
- The limit on resident memory was a constant, meant as the heap plus 1 GiB. It is now derived.

## Results

A shared virtual machine with 32 cores and a load average of 45 to 120, three nodes and all clients
on 8 to 16 of them, 50,000 events/s, and the recorder on G1 except for seed 13. This lists every completed full
run, also those from before the fixes. Figures in bold miss their limit.

| scenario | seed | acknowledged | result |
| --- | ---: | ---: | --- |
| `kill` | 1 | 4.2 M | failover **2,150 ms** |
| | 11 | 5.0 M | passed; failover 892 ms |
| `zombie` | 1 | 2.7 M | passed; failover 1,203 ms, no forced election |
| `partition` | 1 | 2.7 M | passed; single cuts cost 122 to 1,130 ms |
| `disk` | 1 | 7.1 M | passed |
| `clock` | 1 | 4.3 M | **265 late timers**, a bug since fixed, and **one** past its deadline |
| `timers` | 11 | 2.9 M | p99 lateness **1,235 ms**, with the warm-up's backlog; burst in 2.1 s |
| | 12 | 3.1 M | p99 lateness **100 ms**; burst in 2.0 s |
| | 13 | 3.0 M | passed; p99 lateness 88 ms, burst in 2.6 s |
| `timer-storm` | 1 | 3.9 M | starved of CPU: only **626,052** timers set in time |
| | 11 | 9.5 M | drain **104 s**, live p99 **20.9 s**, **missed deadlines** |
| | 12 | 6.2 M | drain **27 s**, live p99 **6.9 s** |
| `hot-key` | 1, 2 | 4.9 M, 4.7 M | starved of CPU: neighbours' p99 **9.5 s**; the map's fill **timed out** |
| | 11 | 3.8 M | passed; neighbours' p99 68 ms, failover 498 ms |
| `service-outage` | 11 | 4.4 M | live p99 **689 ms**; failover 759 ms |
| | 13 | 4.5 M | live p99 **218 ms**; failover 573 ms |
| `overload` | 11 | 10.3 M | goodput 100% of 85,671/s; **missed deadlines**, the second mistake above |
| `random` | 1 | 13.1 M | **39 early timers**, the first mistake above |

At 8,000 events/s on cores with a load average above 100, `disk` (seed 21) and `clock` (22) passed.
`random` with
seed 22 **failed** `PROGRESS`: after an outage, its hot key's inbox drained at under 7,000 events/s and
timed out, so that history is incomplete too. It made at most 3 calls a second while it ran at 12 to
290 events/s, so calls were not the limit. The same code passed that seed at a load average of 20 to
50. Starving `hot-key` of CPU reproduced the collapse ([scheduling](handler-scheduling.md)).

Later work on the failures is in [backlogs](backlogs.md), [handover](handover.md) and
[pacing](backlog-pacing.md).

## Open

- `timer-storm`: the restarted JVMs are cold, and the producer needs 10 s to resend what it held
  during the outage, while overdue timers wait only 1 s. Live inputs queue behind that backlog. Once
  it was gone, timers fired at 160,000 to 186,000/s, and the slowest live input of each second took
  40 to 160 ms.
- With 24 spinning processes on the cluster's 3 cores, three `hot-key` runs each had over 80 elections,
  and reported `TIMER_DEADLINE` (57, 101, 29) and `TIMER_ORDER` (15, 24, 37). The checker did not know
  of that fault. All 18 printed examples lie within 0.9 s of an election, so the grace period is the
  likely reason for the order; the others were not examined.
