# A node's restart

The sections before [What is on main](#what-is-on-main) describe an earlier prototype, whose
commits are gone and whose measurements led to this design.

## Problem

A node of `fleet` (4 million keys, 150,000 events/s) was ready 12 s after its restart. We wanted 6 s.

Unless stated, figures come from `bin/bench --workload fleet --rate 150000 --kill-at ...`, with three nodes on
8 cores, of which live traffic takes 6.4. Other work kept the machine's remaining cores overloaded, so equal
runs differed by seconds. Each figure is one restart.

**Our first measurements were wrong.** They showed 5.3 to 7.2 s, always 0.2 to 0.4 s after the node listened,
while its collector's log showed a replay of several more seconds. Readiness did not wait for the replay then.
All figures below do.

| state | listens, s | ready, s |
| --- | --- | --- |
| At first | 5.1 to 6.9 | not measured |
| With the AOT cache, and the log read while the application and the state store load | 3.9 | 10.9 |
| The same, without `AlwaysPreTouch` | 3.2 to 3.6 | 10.2 to 16.4 |
| With summaries, and `log.max-replay` of 512 MiB | 4.0 | 9.8 |
| The same, with the heap touched in the background | 1.9; 3.7 under the profiler | 7.1; 11.1 |
| The same, with the heap not touched | 1.6 | 6.3 |
| The same, touched in the background, without the cache | 5.9 | 16.4 |
| `da43c596`, while the cluster could not sustain the rate | 2.2 to 2.7 | 13.4 to 15.2 |
| `5b7f55bf` | 1.9, 2.0, 2.5 | 10.9, 8.1, 10.3 |
| `878e0555` | 2.8, 2.4, 2.4 | 13.7, 10.6, 12.6 |

**That misses 6 s.** In its first 7 s, the third node of `5b7f55bf` got 22 CPU seconds: 38% went to the JIT compilers,
30% to the replay and its row reads, and 8% to page faults of the heap.

## The AOT cache

Applications have their own class loader, so a built-in one can train the cache. `TrainingRun` runs three real
nodes with and without TLS, and restarts one under load. It took 22 s and 92 CPU seconds, for 75 MB.

One node replayed 1.5 million freight events, and then led 30,000 more. Three alternating runs, in CPU seconds:

| | until ready | the 30,000 events |
| --- | --- | --- |
| No cache | 13.1, 12.8, 14.0 | 7.6, 6.4, 9.1 |
| **Classes and profiles** | 8.2, 7.7, 10.0 | 11.8, 9.5, 9.0 |
| Classes only (`-XX:-AOTReplayTraining`) | 8.4, 11.2, 9.7 | 8.8, 8.0, 7.4 |

So the classes pay, and we could not show that the profiles do. If a quiet machine confirms that, a far shorter
training suffices. `-XX:+AOTCompileEagerly` made no visible difference in two restarts.

| when to train | verdict |
| --- | --- |
| In `bin/package` | A cache fits one build of the JDK, which the archive does not include |
| Before the first start | Prolongs the outage of a node whose JDK was updated in the meantime |
| In the background at nice 19 | Took all idle CPU of loaded nodes for minutes, and raised their p99 two to four times |
| **The same, with pauses while the machine is busy; `create-cache` on request** | Chosen. On an overloaded machine it took 9 minutes and 150 CPU seconds |

The data directory holds the cache, because a container or a systemd unit may have no other writable one.
A first JVM finds and validates it, in 0.2 s. We tried what the JVM does with an unsuitable cache:

| fault | the JVM | therefore |
| --- | --- | --- |
| A jar has another modification time | ignores the cache | The name covers the jars' contents too, since image builders fix those times |
| The file is truncated, or its classes are damaged | ignores it, the latter with `-XX:+VerifySharedSpaces` | |
| Its archived heap is damaged | **exits** | A checksum of our own |
| `-Xshare:off` | **exits** | Such options turn the cache off |
| JMX or the flight recorder; a heap of 40 GiB | ignores it | Those select another training |

### The warm-up and the inlining limits

The limits are gone, because they cost about 3 µs per event for good.

**We removed the warm-up too, and that was wrong.** The cache holds no compiled code, and a follower never makes the
JVM compile a leader's. `rebalance` then stalled for 321 and 492 ms at a new node's first leadership. A node without
a cache had a p99 of 1,036 and 1,328 ms in that window, against 102 to 367 ms with one.

It is back as the service `WarmUp`, which the test kit provides, so that the server does not depend on it. It now
runs once the node is ready, and so delays neither the start nor the replay. The restarts in the first table
had none, except in its first and last rows. With it, `rebalance --seed 7201` passed on 14 free cores, with a longest stall
of 87 ms. On overloaded cores, at 10,000 events/s, it failed with 448 ms and 218 client errors.

## The log

A start read and verified the whole retention: over 2 s for 4 GiB here, and proportionally more on a slower
disk. Reading ahead on a second thread could only hide the checksums, and four readers were no faster than one.

A summary per complete segment lists its records without the commands. The price is that a start no longer
finds all damage. We considered three rules:

| rule | verdict |
| --- | --- |
| Verify the segments that will be replayed | Reads those twice |
| Verify everything in the background | Competes with the replay, and stops a node for entries that nobody needs |
| **Verify a segment whose inode or change time differs from its summary's** | Chosen. It finds whatever a program did |

Damage below the file system now acts as if it had happened just after the start: the read fails, the node
stops, and the summary is deleted so that the next start recovers from the peers. The simulated clusters'
segments are too short for summaries, so only `LogCrashTest`, `LogSummaryTest` and real processes cover them.

## The replay

Partitions checkpointed at half the retention, every 55 s. A `log.max-replay` of 512 MiB makes that 14 s. One run each,
the second with `log.retention` of 1 GiB and without the cache:

| interval | checkpoints and compaction, µs per event | disk bytes per event |
| --- | --- | --- |
| 2 GiB | 1.0, with no compaction in its 60 s | 1,297 |
| 512 MiB | 2.5 | 1,531 |

At this rate, the rest of a replay is mostly the 7 s that the node missed, so a lower bound gains little.

512 MiB was the first default, chosen at 150,000 events/s alone. At saturation it wrote 2,125 to 2,212 disk bytes
per event, over the goal of 2,100. These are single runs of `2a75d74c` on one idle machine, from the top down:
`--rate max --nominal-rate 350000 --duration 45`, and then `--rate 150000 --kill-at 30 --duration 50`.

| `log.max-replay` | events/s | CPU µs | of that, checkpoints and compaction | disk bytes | restart, s |
| --- | --- | --- | --- | --- | --- |
| 512 MiB | 203,898 | 35.8 | 2.7 | 2,104 | not run |
| **1 GiB** | 329,422 | 22.0 | 2.2 | 1,776 | 6.9 |
| 2 GiB | 383,946 | 20.1 | 1.4 | 1,690 | 12.8 |

The default is 1 GiB, the smallest of these that meets the goals for CPU and disk writes. Its restart missed
the goal of 6 s, and 2 GiB nearly doubled it. The table overstates the differences in throughput: the vCPUs waited
37 s for their host in the first run (512 MiB reached 318,000 on another machine), and the workers' CPU time
also fell from the second run to the third, from 14.4 to 13.5 µs. A restart's time depends on how long ago the
last checkpoints were, so one sample of each is a rough comparison.

## The heap

`AlwaysPreTouch` took 1.3 to 1.9 s for 4 GiB on this virtual machine, before anything else could start. One
background thread now does the same atomic additions. Not touching the heap was faster still in one restart,
but leaves a new node to take the faults under load.

## All nodes at once

Three nodes with little state were killed and started together, with a producer waiting. The first
acknowledgement came after 2.4 and 2.5 s with 12 partitions, and after **35 and 39 s** with 240
(the cause). It now takes 3.4 and 3.6 s. A node with an empty disk still creates its column
families one by one, which took 16 s for 240.

## Deoptimization after a preload

When live traffic started, a node logged 59 uncommon traps in 15 methods, and about 130 optimizing compilations
in 10 s. Most were type checks in the application's handler and its event decoder, which had seen only bookings.
Four traps were in the runtime. A training cannot cover an application's classes, so we changed nothing.

## What is on main

| part | against the prototype |
| --- | --- |
| AOT cache of classes | No method profiles. The same validation, and a much shorter training. It starts two minutes after the node, and does not pause. There is no `create-cache` |
| Segment summaries | The same rule. Segments below 4 MiB have none, so only `SegmentSummaryTest` and real processes cover them |
| `log.max-replay` | 2 GiB instead of 1, which changes nothing at the default retention |
| The heap | At first `madvise(MADV_POPULATE_WRITE)` on up to four threads, and now [atomic additions again](#what-we-removed) |
| Inlining limits | Gone, together with G1's adaptive marking threshold |

**JVM options.** `fleet` at saturation with 2 million keys, three alternating runs on a quiet machine, `27c4b96a`
against `680eb7cf`: 32.4, 28.8 and 40.8 µs per event fell to 26.0, 27.9 and 31.6. The third pair had a contended
host. The preload, which is mostly warm-up, took 32, 34 and 47 s instead of 30, 27 and 41.

The heap guards count the old generation's garbage, which now reaches 75% of the heap. They stop nothing before a
collection has confirmed it, and their tests pass unchanged. The young generation's minimum fell from 128 to 64 MiB,
so that it fits beside a marking cycle in a heap of 512 MiB.

**The training.** Our first one sent 42,000 events, so that the optimizing compiler would profile the path of an event.
On four busy cores it took 98 s and 113 CPU seconds, which is too much beside a live node. With 1,260 events it took
20 s and 39 CPU seconds, for 66 MB. Picocli's classes are too old for the JVM to archive. TLS is not trained.

One empty node of `dockslip server`, with a heap of 1 GiB on four cores of a busy machine, alternating:

| | until ready, s | the node's CPU seconds by then |
| --- | --- | --- |
| Without the cache | 5.0, 4.5, 4.6 | 9.6, 8.3, 10.4 |
| With it, including the first JVM's time | 3.8, 3.2, 2.5 | 5.9, 5.7, 6.2 |

That cache had profiles. With classes only (59 MB), the CPU seconds were 8.0, 7.0 and 7.0 against 11.1 and 9.5 without. The
machine was then so overloaded that the times, 9.5 to 18 s against 12 and 19, say nothing.

The JVM refuses a cache for a class path with a directory, so the tests' nodes have none and CI is no faster. The
benchmark and the full fault scenarios train once per build, before their nodes start. They therefore measure a node
that has run before on this JDK and release, and not the first start after an upgrade.

**Summaries.** Opening a log of 2 GiB took 2.1, 2.0 and 1.5 s without them, and 0.44, 0.55 and 0.45 s with them,
alternating on a busy machine.

**The heap.** On this virtual machine, `java -version` with `AlwaysPreTouch` and 4 GiB took 6.5 s, and 0.64 s when
repeated at once, against 0.21 s without. Presumably the host takes back the pages that a guest has freed, so a restart after
some seconds pays the higher price.

## Under load, the restart still misses 6 s

`fleet` with 1 million keys at 150,000 events/s and `--kill-at 15 --duration 30`, alternating on a machine without other
work. It was a slow one, whose nodes used about 90% of their 8 cores before the kill. The candidate had all parts, with
method profiles and a `log.max-replay` of 1 GiB.

| | ready, s | p99 of the three windows, ms |
| --- | --- | --- |
| `4b72d3a0`, before | 15.0 | 138, 599, 2,820 |
| | 13.0 | 191, 497, 1,809 |
| | 14.0 | 150, 423, 1,275 |
| `afc352c5` | 20.0 | 201, 5,931, 4,628 |
| | 15.1 | 265, 6,066, 2,423 |
| | 11.5 | 237, 485, 561 |

**That is no gain, and two runs had a far worse tail.** We had expected the parts' gains to add up. Presumably a node with a
tenth of the cores to spare is ready when its replay ends, however early that begins. We did not find the cause of the tail. It began
about 8 s after the restart, before the node was ready, and by our estimate as the survivors' logs passed 1 GiB and caused checkpoints.

So we took back the two parts that also affect a running node, and had shown no gain by themselves: the lower bound
and the profiles. To try them again, set `log.max-replay`, and remove two options in `AotCacheBuilder`. What remains has not
been compared under load.

## Where a loaded restart goes

We sampled each thread's CPU time every second, and profiled the restarted node of `fleet` with 1 million keys at 150,000 events/s.

| phase | what the node did |
| --- | --- |
| Until it listens | Half of the main thread's time creates the application's codecs. The row index and the built-in warm-up follow |
| The replay | 11 CPU seconds of applying and row reads, and about 7 of compilation, on the cores that the other two nodes had left |
| The first partition | About 2 s with almost no throughput. The codecs' readers were built then, and runs that had been slow for that reason sent their key type to the isolated threads |

In one run the node took that partition while it still replayed others, which had two thirds of its workers' time. That may be the tail that we had not traced.
A node now declines all partitions until it has replayed every log.

**JVM options are no lever.** Single runs of `479b31a8` and `8eed002d` on a quiet machine, with `--warm-up 10 --kill-at 15`:

| options | longest call-free latency at the kill, ms | ready, s | the same latency at the first leadership, ms |
| --- | --- | --- | --- |
| The defaults, twice | 232, 284 | 10.4, 10.5 | 2,938, 2,221 |
| Two compiler threads | 559 | 9.2 | 2,177 |
| `MaxInlineLevel=9`, `InlineSmallCode=1000` | 506 | 10.0 | 1,825 |
| About three times the optimizing compiler's thresholds | 381 | 10.9 | 2,333 |

Seconds without any fault had about 200 ms in those runs, so the failover's 300 ms is close to the noise.

**Populating the heap can block the start.** In two of our starts, the main thread did almost nothing for 2 to 3 s, exactly while the populating threads used one to two
cores. `madvise` holds the lock of the address space, and this host supplies pages slowly, so we think that each `mmap` or `mprotect` waits for a chunk. Pauses between the chunks
are untried.

## Warming the application's code

`HandlerWarmUp` repeats committed invocations on a node that has not led yet.

| question | choice | rejected |
| --- | --- | --- |
| Which state | A copy of the key's small rows, taken just before its first record in an entry is applied | The current state, which the handler has never seen with that event. Running between two entries, which would stop the follower for a slow handler |
| Which values to copy | Those that earlier runs have missed, since an application does not declare them | Reading them later, when the record has changed them |
| Which records | Those that succeeded, and are newer than the process | The replayed log too. That would help after a start of all nodes, but an input that is fatal only to a new application version would then end every start |
| The rest of the leader's path | The built-in application | A second partition in memory, which gives the handler other times, ids and call results |

In a profiled run, the restarted node repeated 56,760 invocations before it led. These runs of `b3e832e7` alternated on a quiet machine, with the table's workload:

| `handlers.warm-up` | longest call-free latency of the first leadership, ms | p99 of its window, ms | longest during the replay, ms | ready, s | longest at the kill, ms |
| --- | --- | --- | --- | --- | --- |
| false | 1,424; 1,885 | 522; 553 | 670; 491 | 11.4; 10.1 | 555; 317 |
| true | 244; 389; 548 | 111; 205; 207 | 613; 903; 675 | 10.2; 11.6; 14.5 | 402; 465; 335 |

The stall is gone, but the replay may be slower beside the warm-up. All runs miss the limits of 100 ms, 6 s and 300 ms, so the leadership ramp and the built-in
warm-up stay. The warm-up cannot help the first live traffic after a preload.

## The order of the replay

`--kill-at 12 --outage 30 --timer-burst 2000000` on the same workload, once on the quiet machine, at `8eed002d`: the first acknowledgement came 13.8 s after the nodes' start,
and the timers and the input had caught up after 60 s. A new producer had a p99 of 6.0 s. The generator held back 3.2 million events, so all of that is optimistic.

Each node replayed all twelve replicas at once, although clients wait only for the four that it leads. Followers now wait while a leader on their node replays, and makes
progress. **That has shown no gain.** One run of `b3e832e7`, on another machine, had its first acknowledgement only after 17.5 s, which we did not trace. Its timers caught up after 47 s, and the
new producer had 3.0 s, but its generator held back 6.1 million events. The change cannot shorten the catch-up, and it leaves cores idle on a node with fewer leaders than threads.

## Where the time goes

`experiments/restart-timeline/timeline.py` samples each thread's CPU time and its wait for a core, and reads the nodes' logs. These are single runs of `fleet` with 1 million keys at
150,000 events/s, with three nodes on 8 cores, at `1e43a884`. The machine had no other work, but its host withheld 0.4 to 0.9 cores on average. That commit has the periodic
checkpoints that we [took back](#periodic-checkpoints). Times are seconds from the start of the process.

| | one node, `--warm-up 25 --kill-at 35`, the better of two runs | all nodes, `--warm-up 5 --kill-at 12 --outage 30 --timer-burst 2000000` |
| --- | --- | --- |
| Measured | ready at **8.6** | first acknowledgement at **15.7**; caught up at **66** |
| The limit | 3.0 | 3.2; 26 |
| Listens | 3.5 | 3.3 to 3.4 |
| Elected | | 3.7 to 4.8; two partitions moved later |
| Replayed: half of the replicas, 90%, the last | 7.7, 8.5, 8.5 | 10.4, 14.5, 14.8 |
| A node's CPU seconds until it listens | 7.2: compilers 3.4, main thread 1.7, heap 0.6 | 8.1: compilers 4.0, main thread 1.9, heap 0.6 |
| From then to the end of its replay | 21.4: applying 6.1, row reads 3.1, log 1.5, compilers 7.0, built-in warm-up 1.4 | 25.5: applying 7.4, row reads 3.3, log 0.9, compilers 10.2, event loop 1.4 |
| The workers' wait for a core in that time | 16.2, against 6.1 of computing | 36.9, against 7.4 |
| The next 20 s | 44.3, of which the optimizing compiler has 18.3 | 51.7, of which it has 19.8 |

**The limits** assume compiled code and all 8 cores. They add the main thread's serial time to the replay's CPU time divided by 8; after an outage, only the leaders' third of it counts.
The catch-up adds 33 s of input, at the 221,000 events/s that a warm cluster has to spare, and leaves out the timers. The generator held back 7.8 million events, so the 66 s are optimistic.

**The nodes compute or wait for a core.** During the common replay they used 7.3 of the 8. Sending is part of the event loop's time. We did not measure waits for the disk, since the files were in the page cache.
The replicas finish together, because they share the workers; after an outage the last ones are followers, which start late on purpose. We did not trace why the first acknowledgement came only after those.

### What we removed

We found these in the logs and profiles of restarts on a busy machine. Only the last table row has a figure for all of them; none was timed alone on a quiet one.

| cause | evidence | change |
| --- | --- | --- |
| `madvise` held the lock of the address space while the host supplied each page | The main thread got 0.03 to 0.24 cores for 7 s, and the node listened after 10 s | One thread adds 0 to each page, which locks only that mapping. `GC.heap_info` gives the exact range. With the same slow pages, the main thread kept 0.5 cores |
| The node waited for the built-in warm-up before it listened | About 1 s after the main thread had finished | Only the readiness waits |
| Clients resent everything at each poll to a leader that still replayed | The cold event loops did little but decode and refuse batches, and leaders stepped down 0.6 to 0.7 s after their election | The client waits for that leader's announcement, for up to 1 s |
| **A replay after a checkpoint counted as finished at its first tick** | 2,655 entries were "replayed" in 0.1 s. Such a follower looked healthy, so leaders that still replayed handed over to it. It did not yield to leaders either | The replay ends at the first commit index that was known to be current, and counts as lag until then |
| The first node's election timers had long expired | A node that listened 0.8 s early won all 12 elections | For its first 750 ms, a replica without a leader ignores the pre-votes of all but the preferred one |
| All but the last | `timer-storm` had its first acknowledgement after 7.0 s, and after 7.4 and 7.1 s with the first and third change | 4.5 to 4.8 s in three runs. Two of them had one election per partition |

The fourth is why replaying the leaders first had shown no gain. It also made some earlier readiness figures too low.

### Periodic checkpoints

`experiments/restart-timeline/periodic-checkpoints.patch` checkpoints each replica every 20 s, staggered, unless most input is delayed. It should cut the replay to a third at this rate, and cost a saturated node nothing.

| commit | kill at, s | the host's withheld CPU seconds | ready, s | longest call-free latency at the kill, ms | afterwards, ms | p99 by window, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `8f080797`, before all changes | 35 | 255 | 26.0 | 671 | 1,906 | 291, 386, 1,241, 417 |
| `1e43a884` | 35 | 116 | 15.3 | 306 | **10,098** | 1,764, 263, 9,093, 4,028 |
| | 35 | 53 | 8.6 | 507 | 698 | 80, 406, 414, 38 |
| | 15 | 32 | 12.6 | 2,074, in an earlier backlog | **5,242** | 2,996, 3,617, 1,358 |

Two runs had backlogs of seconds, both before the kill and during the replay. The lower `log.max-replay` had shown the same, also in two of three runs. We have no logs of either, and the hosts differ too much
to prove a cause or a gain. A run at 110,000 events/s on a busy machine had no latency above 482 ms. One flaw is known: checkpoints that a saturation has postponed all start when it ends. We took the change back, because it also affects a cluster without any restart.

### The compiler

The optimizing compiler takes 23 to 45 CPU seconds per node and start, more than the replay. `-XX:+LogCompilation` showed 2,450 compilations per node and a flat profile: 130 of them took 60% of the time.

| option | the three nodes' CPU seconds in that compiler, in a run of 60,000 keys | verdict |
| --- | --- | --- |
| The defaults | 68 | |
| No unrolling, unswitching or peeling, and five loop passes | 76 | No gain |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 43 | Such limits cost [up to 17%](hot-key-throughput.md) for good |
| No inlining of the 20 methods whose copies are largest | Not run; about a fifth fewer bytecodes by the log | Too little for a list of names that must follow the code |
| Three compiler threads | See [the storm](timer-storm.md#after-the-restarts-fixes) | No clear gain |

### What stands in the way

| required | measured | obstacle |
| --- | --- | --- |
| A failover within 300 ms | 306 and 507 ms | Linux frees a killed process's memory before it closes its sockets: 106 to 130 ms for an idle JVM of 4.5 GiB, in four tries on a busy machine. The elections take 17 to 39 ms more. The rest is the resend to two nodes without spare cores. Seconds without a fault already have 115 to 300 ms |
| A later p99 of 100 ms | 414 ms at best | The restart needs 29 CPU seconds until it is ready, and 18 more for the compiler, on cores that live input nearly fills. The leadership ramp therefore stays |
| Ready within 6 s | 8.6 to 15.3 s | The same 29 CPU seconds, of which the node gets 2 to 4.3 per second |
| After an outage: 6 s, 45 s and a p99 of 250 ms | 15.7 s, 66 s and 16 s | The three nodes need 100 CPU seconds to the end of the replay, and 60 more for the compiler. That is 20 s of all 8 cores |
| A p99 of 250 ms after a preload, on two cores per node | **58 ms**, which meets it, in one run | |

Storing compiled code, which the JDK's cache cannot do yet, would remove about 40% of that time. Next would be checkpoints that are cheap enough to be frequent.
