# The independent check of splits, key sets and deployments

A model that wrote no product code read each change, built directed cases from it, and recorded histories on real nodes. The machine's load
average was 30 to 170 on 32 cores, so nothing here is a measure of speed. [The earlier reproductions](ported-reproductions.md) have their own entry.

## Promises

The [history check](../experiments/history-check/README.md) uses [the earlier method](audit.md#method) and all its checks of inputs, emits, reads, calls, messages and timers. It has three or four
nodes behind TCP proxies, about 1,200 events/s, and bursts of 20,000 events of up to 1 ms that must drain. Splits and deployments start shortly before a fault.

| promise | check |
| --- | --- |
| Across a split, every earlier promise holds, and a subscription gets a key's emits in order | The model replays each key's emits in their order of delivery, across partitions |
| A stored HTTP cursor follows splits | A consumer that restarts at random, also before an acknowledgement, must get the Java consumer's emits |
| The Kafka source and sinks, and JDBC writers, follow splits | Topics, table and the services' logs are compared, under kills and pauses of every process |
| A key that exists throughout is listed, counted and exported once | Continuous listings of 3,000 fixed keys; a final listing against the model |
| Attributes never disagree with the state | Three final searches against the model; continuous searches of the fixed keys |
| A broadcast reaches each key once | Each name is sent twice at once, and repeated after failures. Every key's count must equal the number of names |
| An erased key is unreadable, and a resent input stays a duplicate | Keys are created, erased and resent during the faults. Other keys' emits in the same blocks must survive |
| Its bytes leave nodes and archive, and a restore does not bring them back | Eight random markers are searched in all files, without decompressing them. A control marker must be found |
| A deployment keeps every promise, and a bad jar changes nothing | Deployments and rollbacks in the history check; nine bad jars; a node that misses two deployments |
| Format 3 can be split | 30,007 keys of `57d229ee`, with dead letters, paused keys, maps, timers, retained replies and an HTTP cursor, are upgraded, split five times, exported and restored onto four nodes |
| `recover` works after splits | From a current survivor, and from one that predates two splits; then a resend and another split |
| Idle keys expire, except paused ones and those with a timer; a batch with idempotency keys applies once | One case each, across a split and a kill |
| A restore of Kafka never makes a source skip records | Six variants: an identical last record with a stopped, paused or killed source; a deleted one; a source that has read nothing; a harmless restore |

The directed cases of this table passed. REST services and OAuth ran only as the freight example uses them, in the Kafka check. The cases for added fields ran on the codec,
not on nodes. Expiry under a lagging source was only read.
Not covered: splits for added nodes or hot keys, slow nodes, spans, TLS, S3 and wrong clocks.

## Finds

| find | class | found by | outcome |
| --- | --- | --- | --- |
| A source that had read no record of a topic partition skipped 100 of 150 new records after a restore of Kafka | loss | reading; then run on `fbc75841` | Fixed in `7d377795`, where all six variants pass |
| When old code moved, swapped or replaced a nested object, a field that a newer version had added was dropped, or went to another object: one stop got another's payment hold | wrong answer | reading; then six cases | Reverted, and [redesigned](added-fields.md) |
| In that redesign, a rebuilt outermost object took the fields of the one that it replaced, although it was the copy of another | wrong answer | reading; then two cases | Reverted again. It now pauses the key |
| A search repeated a key while a parent still stored moved rows | wrong answer | seed 305 | Fixed |
| Idle expiry deleted a key whose events were waiting in a lagging source | loss | reading | Fixed: it waits for the input watermark |
| An HTTP consumer with fixed `partitions` never read a child after its restart | emits not delivered | reading | Fixed before servers could split |
| A subscription that was created again read parent and child out of order | wrong answer | reading | Likewise |
| The HTTP example could leave a child's emits held, after a crash or a page of erased emits | stall | reading | Fixed in the example and the manual |
| A broadcast created a deleted key again | wrong answer | reading | Fixed |
| After a restore to an earlier time, resent inputs create an erased key again | wrong answer | reading | [Fixed later](erasure.md#splits-and-restores) |
| With 240 partitions, a resumed key's inbox drained at 30 to 60 inputs/s | availability | `bin/chaos poison` | Fixed: the background budget was divided among all leaders, also the idle ones. 488,692 inputs then ran in about 40 s |
| In a batch with idempotency keys, a line that follows a duplicate or a conflict applies although an earlier line of its key was refused | order | reading; not reproduced | [Fixed later](http-api.md#batches-without-positions) |
| `bin/package` failed twice, on Javadoc references | build | packaging | Fixed |

A wrong guess: that the first failure of `poison` was only its own timeout, which measured speed instead of progress. With that corrected,
the scenario ran for seven minutes without end, and showed the slow inbox.

## Histories

| seed | commit | besides the faults | invocations | result |
| --- | --- | --- | --- | --- |
| 301 | `fbc75841`, with splits switched on | 8 splits, 1 burst | 349,413 | passed |
| 302 | the same | 5 splits, four nodes, 16 moves, slow fsyncs, an archive | 370,068 | passed |
| 303 | `de4cc141`, likewise | 10 splits, 20 broadcasts, 2 bursts | 375,978 | **952 timers were over 5 s late**; no other violation |
| 304 | `fc9cc94f` | 6 splits, 32 broadcasts, 5 bursts | 443,778 | passed |
| 305 | `1312b2b8` | 3 splits, 4 deployments, 87 erasures, 2 bursts, an archive | 380,161 | **one repeated key in a search**; no other violation |
| 306 | `c6e87c59` | 3 splits, 197 erasures, 3 bursts, `limits.dirty-state=4MiB` | 434,004 | passed |
| 307 | `8c38a491` | automatic splits from 2 to 28 partitions at `cluster.max-partition-size=1MiB`, four nodes, 5 deployments, 6 bursts | 491,681 | passed |
| 308 | deferred entries, just before they were merged | 2 splits, 1 burst, long gaps between faults | 393,575 | passed; the 5 s deadline applied to 7,185 firings |
| 309 | `b327a847` | 2 splits, 1 deployment, 79 erasures, 2 bursts | 290,209 | **3 late timers, and 79 inputs that ran after a later timer**; no other violation |
| 310, 311 | the same, both at once | no fault | | **310: 17 late timers, and 188 such inputs.** 311 passed |

In seed 303, the checker counted a cluster as healthy 22 s after a restart, but at a load average of 170 the nodes needed over 20 s just to listen. The
timers were not traced one by one. Since then a restart ends when the nodes are ready. With faults this dense, the 5 s deadline applied to few firings, and in seeds 302, 305 and 306 to none.

Seeds 309 to 311 started cold nodes at a load average of about 110. In 310 and 311, inputs waited for up to 13 s without any fault, and in 309 the receipts were similarly behind. The manual allows such a timer to wait for its key's earlier
input, and another producer's later input to fire it, and the checker models neither. That fits these violations, but they were not traced one by one until [the next check](audit-phase-4.md). Seed 405 repeats the case on quieter cores.

The Kafka check with splits passed with seed 312 (63,775 events). Seed 311 reported missing texts, because the check still assumed that the freight example retries them; it now sends them at most once by default.

### After the last fix, at `a768dba9`

These ran on nine cores.

| seed | faults | besides | invocations | result |
| --- | --- | --- | --- | --- |
| 401 | 22 | 8 splits, 4 deployments, 398 erasures, 38 broadcasts, 1 burst, an archive | 759,680 | passed; the 5 s deadline applied to 5,461 firings |
| 402 | none | 86 erasures | 79,792 | passed |
| 403 | 29 | four nodes, 4 automatic splits, 10 moves, 2 deployments, 105 erasures, 1 burst, slow fsyncs, small row limits | 455,519 | passed |
| 405 | none | 108 erasures | 94,426 | passed; the deadline applied to 7,453 firings, and no sample had an input waiting for over 2 s |

The checker found a receipt that was dropped on purpose (seed 406). The Kafka check with splits (seed 404, 70,869 events), the six restores of Kafka, the upgrade from format 3 and the search for erased bytes passed too.

## Full fault scenarios

| scenario | commit | result |
| --- | --- | --- |
| `kill`, `disk`, `zombie`, `partition`, `restore`, `operator`, `rebalance` | `ee7f2c35`, seed 3101, 50,000 events/s | passed with their limits; 39.7 million acknowledged inputs |
| `interfaces` | the same | **No verdict.** It ended early after its second kill of all nodes, at a load average of 170, and was stopped during the check |
| `split` | `c6e87c59`, seed 3103, 50,000 events/s | passed; 4.6 million acknowledged inputs, and a longest wait of 605 ms in the first split |
| `poison`, seed 3102, 5,000 events/s | `fc9cc94f` and `ccd1799f` | **Did not finish** its sixth step, for the slow inbox. The first run's history had no other violation |
| The same | deferred entries, with the fixed budget | passed all steps; 2.0 million acknowledged inputs |

The audit did not run the other scenarios.

## Changed tests

| change | verdict |
| --- | --- |
| Odd simulator seeds split partitions, and their recovery runs compare invocation ids per key instead of per partition | Weaker on those seeds, since parent and child continue from one counter. Since restored: the simulator now knows the partition of each run, and all seeds check both |
| `timer-storm` measures from the nodes' start, and the live p99 from the end of the resend | Accepted: the resend has a limit of its own, and no limit counts from the first firing |
| `SlowLinkTest`'s expected failure became a passing test with earlier traffic | A narrower case. The original has since been restored as an expected failure |
| `KafkaFaultTest` kills the broker at any point again | A wider fault. Only after the sink's documented stop may earlier emits repeat, once each |
| The simulator's injector no longer takes the opening of a child's replica for the recovery of a disk | Accepted: it had damaged a majority, which is outside the fault model |
| `FormerReplicaRestoreTest` waits a second before its power loss | Accepted from its description: that establishes the precondition, and no assertion changed |
| The simulator reports a run that was abandoned after it had returned | Accepted: the checker still requires that it lasted for the timeout |
| `HttpApiTest` sends a batch again after 429 | Accepted: the manual says to, and the assertions are unchanged. A needless 429 no longer failed it, so the repetition has since been removed |
| `SplitTest` declares its manual consumer's partitions | As strict |
| `poison` awaits a paused key's count before its outcomes | The audit's change, which another model reviewed: the same checks in another order |
