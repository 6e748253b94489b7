# Handing leadership over

## Problem

`rolling-restart` and `rebalance` allow a partition 300 ms without an acknowledgement, and no client
error. They showed stalls of 0.5 to 1.6 s. Our guesses were the transfer itself, the new leader's
scans, cold caches and the client's backoff.

All figures are from an AMD EPYC (family 26) virtual machine at 50,000 events/s, with the nodes, the
load and the recorder on the same cores.

## Where the time went

The harness now lists every stall by partition. Next to the nodes' logs (`rolling-restart`, seed 701,
16 cores), that refuted all four guesses. About 30 handovers to a node that had led before each took
under 80 ms. Only the first partition that a new JVM led stalled, twice in a row: 176 and 236 ms,
587 and 122 ms, 372 and 373 ms. A follower only applies row changes, so three seconds as a follower
load and link none of the leader's code.

## Options

| option | verdict |
| --- | --- |
| A longer ramp of partitions | Does nothing for the first one |
| The JDK's AOT cache | Needs a training run for each JDK and class path, which an embedded node lacks. Measured later ([timer storm](timer-storm.md)), and not adopted |
| A follower runs the user's handlers on events from its log, and discards the results | Warms the most, but runs user code on a state that the key never had. Not built |
| **A built-in application runs on the test kit's partition in memory, while the log opens** | Chosen |

With the warm-up, the longest stall of a first leadership in the same run was 80 ms. On 8 saturated
cores it was 308 and 356 ms: a class-loading log showed little left to load, but a handler run still
took 500 µs. Successive passes of the warm-up took 1,505, 327, 254, 195, 98 and 73 ms, so a node now
runs up to eight more in the background, until it leads something. The user's handler classes and the HTTP client of calls still load on first use.

## The old leader's rows

A transfer used to end the term as soon as the target had been sent the log. A busy partition always
has proposals on their way from the worker to Raft. Those were lost, so the old leader discarded its
rows and replayed the log from its checkpoint, as after a crash. That costs CPU in proportion to the
log, during which the replica lags and is no successor.

Now the state machine steps down first, and the transfer waits up to 200 ms for its last proposals.
We considered resuming the same term if the target fails in that time. A second leadership within
one term would need every state machine's cooperation, to save one election in a rare case, so the
replica steps down instead.

## Queries after a change of leader

A producer asks a new leader for the outcome of every accepted input, and the leader reads each from
RocksDB, in the same queue as other producers' inputs. With 200,000 inputs waiting for a service, a
handover stalled for 686 ms. Four queries of 2,048 inputs were in flight; they now have 256 each.

## Messages between keys

A client learns of a step-down from a notification. Another partition's outbox did not, and waited
for its response timeout of 500 ms. The old leader now refuses each outbox's latest batch.

## Moves

A leader whose replica moves away handed over to the first node of the target, which was often a
JVM four seconds old that had held its replica for one. It now picks the replica that has been in
sync longest, and the new node follows as the preferred leader, three seconds or more later. That is
one more handover. In `rebalance` (seed 702, five nodes on 8 cores, one run each), the longest stall
fell from 440 to 345 ms, and the client errors from 224 to 0.

Where a whole copyset moves, every candidate is new, so that extra handover only made a second node
cold. The leader now waits for the preferred one while that is in sync, and falls back on the rule
above otherwise.

## A hot partition on a restarted node

On 60 two-core nodes, the hub's partition stalled for 2.7 s after its leader had returned with an empty
disk. Three such nodes with a hub of 5,000 events/s reproduced it: the worst latency was 0.9 s, and 1.9 s
under the flight recorder. For six to ten seconds after the first handover the node was about 95% busy.
The two compilers took 60% of a core, and the workers got 40% and waited twice as long for more. Half of
their samples were in the user's handler and its codecs, which the built-in application cannot warm up.

| option | result |
| --- | --- |
| C1 only | 612 ms, and a slower node for good |
| 60 warm-up passes instead of 8, or compiler threads at nice 10 | No gain in [growth](scaling.md#growth) |
| A longer ramp | The balancer leaves a hub's node no other partition to start with |
| **The hot partition stays where it failed over** | Chosen. On six nodes, the worst latency of the whole fault was 582 ms, which is a failover's |

The hot key is also interrupted once instead of twice. The price is that the light partitions of its
copyset change leaders, eight times in that run. Without a control group, the partition returns as before.

## What remains

We traced a 350 ms stall of a first leadership in `rebalance`. The worker used 140 ms of CPU in 600 ms,
about 80 µs per event: it waited for a core, behind the compiler threads of five JVMs. Running those at
nice 8 (`CompilerThreadPriority`) kept the founders cold for longer, and their stalls reached 545 ms
(one run), so we dropped it.

## A node that starts beside others

`rebalance --seed 7201` stalled a partition for 364 ms, five seconds before the new nodes had joined. All
partitions were slow then, and the kernel used 10 of the 16 cores: both new JVMs were touching their heaps
on every core, and this host is slow to supply pages. Each now uses four threads. With pages at hand, that
took 0.5 s instead of 0.23; one start without them took 3 s and 22 s of CPU under the old setting. On the
seeds 7201 to 7203, the longest stall fell from 364, 179 and 377 ms to 94, 100 and 110.

## Handovers under saturation

A node of the short `operator` scenario [never led again](ci-verdicts.md#a-node-that-never-led-again). The review blamed the rule that a
target must be free of lag for 3 s, and proposed to slow input until it is. We built that first, and it was not enough.

The real runs below had 30 ms added to every fsync, on three cores of a machine with a load average of 50. That left 20 inputs/s, and a cut
lasted 45 to 60 s, because it ends only once every partition has acknowledged new inputs. Each row is one run, with each replica's
backlog logged every second.

| design | followers' backlog before the cut | after the cut |
| --- | --- | --- |
| Unchanged | not logged | The scenario ended early; the node led only the control group |
| Clients are slowed for 5 s | Grew without end, to 1,900 entries | About 4,000 entries, and still growing |
| And a follower that waits fills 7/8 of its memory before a checkpoint | Under 400 entries | About 3,000 entries, of which it lost at most a third in a minute |
| **And up to 1 MiB, if its backlog is as large** | Under 200 entries | 3,369 entries fell to 87 in 6 s. The node led after 14 s |

**The wrong guess** was that a follower is at least as fast as its leader. Where checkpoints are the limit, it was a fifth slower. Both write half
of their memory per checkpoint, but a leader whose rows are full still takes commands and results. Slowing input hardly changed that
partition's log, since most of it came from operators' commands, retries and calls.

A larger checkpoint gives up applying during the write. A follower therefore takes one only if it has waited for three quarters of the last
cycle, which bounds the loss at a quarter. The excess over a small share is at most the size of the entries that it already holds.

### Slowing the clients

| option | verdict |
| --- | --- |
| Refuse input, as etcd does during a transfer | Not built. Producers would count as stalled after 3 s, and timers would overtake their inputs |
| Only a lower credit | Not built. The smallest window is one input per round trip, and single events have none |
| Let messages pass the held input | Not built. The queue's order is what orders timers and inputs |
| **Hold each request for 250 ms, and grant one input per that time** | Chosen. The backlog stays in the clients, and the hold counts neither as service time nor as overload |

`HandoverPacer` paces only a partition whose input waits. Otherwise a node with a low disk, which reports a lag, would stall a healthy partition.
Once a wait is overdue, the target takes over after 0.5 s without lag instead of 3 s, because it stalls on each checkpoint as its leader does.
That rule would also hand a partition to a node with much slower checkpoints, so nodes now tell each other how long theirs take.

`SaturatedHandoverTest` has checkpoints of 200 ms and a capacity of 420 events/s:

| case | before | after |
| --- | --- | --- |
| The preferred leader returns after a pause of 3 s | 8.0 s | 4.5 s |
| After a pause of 30 s | 66 s | 14 s |
| With checkpoints of 400 ms | not in 2 minutes | 8.3 s |
| A drain to a new node | 8.1 s | 6.3 s |
| To one with checkpoints of 300 ms | not in 2 minutes | 8.5 s |
| Goodput beside a target that never catches up, in the first minute and the next two | 99%, 99% | 93%, 97% |
| Goodput beside a target with checkpoints of 3.2 s | 99% | 100% |

### What remains under saturation

- A learner with checkpoints of 600 ms was not promoted in 2 minutes. Its backlog grows faster than 5 s of pacing per minute removes it.
- A target whose checkpoints are up to three times slower gets its partition back, and then limits it.
- A split starts only while all replicas are in sync, and no pacing helps it.
