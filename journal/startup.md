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
| The heap | `madvise(MADV_POPULATE_WRITE)` on up to four threads instead of atomic additions. It cannot harm a wrongly chosen address, and needs Linux 5.14 |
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
