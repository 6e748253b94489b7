# Figures of earlier versions

These figures were published for storage formats 1 and 2, and for a development build of format 4, each with the commit that it names. [Performance](../docs/performance.md) has the current ones.
All runs had fsync and outside calls on, and were verified. The *reference set-up* is three nodes that share 8 cores. Figures in bold missed their goal at the time.

## The fleet workload

4 million keys on the reference set-up, on otherwise idle 32-vCPU AMD EPYC virtual machines whose hosts were shared.

### Format 4 at `a768dba9`

```sh
bin/bench --workload fleet --server-cores 0-7 --client-cores 8-15 --read-back-interval 2000 \
  --rate max --nominal-rate 400000 --duration 45
```

Three alternating runs on one machine, whose vCPUs waited under 1 s for their host. The nominal rate of the release is 240,000.

| measure | the release, `57d229ee` | `a768dba9` |
| --- | --- | --- |
| Events/s | 220,927; 230,957; 252,209 | 383,537; 413,284; 415,888 |
| CPU per event, µs | 35.5; 34.0; 30.9 | 20.2; 18.5; 18.4 |
| Commit p99, ms | 2,124; 1,286; 1,592 | 380; 277; 307 |
| Disk bytes written per event | 1,498; 1,469; 1,522 | **1,112**; 1,097; **1,125** |
| Peer bytes per event | 526; 524; 525 | 536; 537; 535 |
| Highest resident memory of a node, GiB | 4.4; 4.4; 4.4 | 4.5; 4.5; 4.5 |
| Events per firing | 28; 29; 31 | 29; 31; 31 |
| Preload, s | 61; 57; 54 | 77; 64; 59 |

The median rate is **1.8 times** the release's. The goals are twice that rate, and 1,100 disk bytes.

### Saturation

Three alternating runs of `fe14a59` (format 2) and `c7b7acf` (format 1) on one machine, with `--rate max`. The nominal rate of `c7b7acf` is 130,000.

| measure | `c7b7acf` | `fe14a59` | goal |
| --- | --- | --- | --- |
| Events/s | 117,209; 120,194; 123,184 | 276,047; 166,055; 281,857 | |
| CPU per event, µs | 67.5; 61.5; 62.6 | **28.6; 47.2; 28.0** | 25 |
| Peer bytes per event | 1,364; 1,356; 1,367 | 522; 524; 521 | 600 |
| Disk bytes written per event | 4,518; 4,894; 4,755 | 1,631; 1,462; 1,680 | 2,100 |
| Highest resident memory of a node, GiB | 5.1; 5.1; 5.2 | 4.4; 4.4; 4.4 | 6 |

The second run of `fe14a59` took more CPU in every thread group. That suggests contention on the host, but the cause is not known.

- With `--untouched-values 2`, one run reached 284,114 events/s at 27.8 µs, so it lost no throughput.
- With a quarter of the cache memory (`limits.dirty-state=448MiB`, `state.cache-size=64MiB`), one run reached **146,391** at 53.9 µs.
  That is 47% below the median, and the goal is at most 35%. It directly followed the slow run, and is 12% below that.

[Either half of the storage design](../experiments/storage-designs/README.md) alone reached 161,000 to 187,000 events/s on another machine.

### Fixed rates

**The goal of 250,000 events/s with a p99 of at most 100 ms in every 10 s window is not met.** Neither lower rate met
that p99 in every window. These are single runs of `fe14a59`, each on another machine.

| offered/s | seconds | events/s | commit p50 / p99, ms | worst 10 s p99, ms | windows within 100 ms | latest timer, ms | CPU µs | peer / disk bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 120 | 150,013 | 13 / 73 | **102** | 11 of 12 | 369 | 46.7 | 586 / 1,764 |
| 200,000 | 300 | 200,020 | 34 / **195** | **642** | 1 of 30 | 876 | 37.5 | 561 / 1,933 |
| 250,000 | 300 | **214,250** | 28,885 / **77,136** | **85,590** | none | **32,293** | 35.7 | 525 / 1,824 |

At 250,000, 11.3 million events were never sent. The vCPUs waited 305 s for their host around that run, and under 2 s around the others.

No node had more than 4.5 GiB resident. At 200,000, the three nodes' files took 23.2 GiB at first, 27.9 after 90 s and 28.4
after 300 s. They still grew by about 0.15 GiB a minute, so the run is too short to show that they level off.

### Other state shapes

Single runs of 10 s at saturation, on one machine. Each cell has `c7b7acf`, then `fe14a59`.

| options | keys | nominal rate | events/s | CPU µs | peer bytes | disk bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `--large-value 10000` | 20,000 | 40,000 | 38,382; 149,994 | 200; 52 | 7,670; 553 | 24,566; 1,717 |
| `--growing-list 200` | 20,000 | 100,000 | 74,617; 198,754 | 104; 39 | 3,061; 597 | 9,424; 1,883 |
| `--timers-per-key 40` | 100,000 | 200,000 | 208,843; 290,302 | 38; 27 | 1,349; 531 | 4,275; 1,658 |
| `--turnover-interval 10 --turnover-keys 10000` | 100,000 | 200,000 | 219,850; 301,284 | 36; 26 | 1,164; 633 | 3,653; 2,039 |

Two things overstate the gain in throughput. Both commits fired the same number of timers per second, so the faster one
fired fewer per event. And the vCPUs waited 22 s for their host during the first two runs of `c7b7acf`.

## The main job

The small workload has 1 million keys. These are three alternating runs of `--distribution skewed --rate max --duration 20`:

| commit | events/s | CPU µs | median peer / disk bytes |
| --- | --- | --- | --- |
| `c7b7acf` | 364,077; 505,014; 395,534 | 20.8; 14.7; 19.2 | 459 / 1,459 |
| `fe14a59` | 343,103; 386,837; 490,472 | 21.1; 19.4; 15.5 | 397 / 1,296 |

The median is 2% lower. The host was contended, and the runs vary too much to confirm or exclude a small loss.

In single runs on another, shared machine, Kafka Streams saturated on `fleet` at 184,000 events/s with fsync and calls, and at
253,000 with neither. It still had JSON state, so these runs support no ratio; [the journal](fleet.md) has them.

**All figures from here on were measured with storage format 1.**

Runs of commit `1bfa304` on the reference set-up, on an otherwise idle 32-vCPU AMD EPYC virtual machine.
The workload is `skewed` unless the options say otherwise.

| measure | options | seconds | runs |
| --- | --- | --- | --- |
| Saturation, events/s | `--rate max` | 20 | 484,278; 525,232; 499,063 |
| CPU per event, µs | `--rate max` | 20 | 15.2; 14.4; 14.7 |
| Commit p99, ms | `--rate 300000` | 60 | 42 |
| Call-free commit p99, ms | `--rate 150000` | 60 | 19; with [journal reads](#journal-reads), **26** and **29** |
| Emit p99, ms | `--rate 150000` | 60 | 29 |
| Commit p50, ms | `--rate 1000` | 10 | 1.7 |
| Commit p99 of one key, ms | `--distribution hub --rate 150000` | 60 | 56; **290** |
| Invocations with a call, per second | `--distribution uniform --always-call --rate max --in-flight 5000` | 20 | 56,878 |
| Time to fire 2 million timers, s | `--rate 150000 --timer-burst 2000000` | 15 | 3.2, at a commit p99 of 227 ms |
| Longest wait when a node is killed, ms | `--rate 150000 --kill-at 32` | 60 | 512; the node was ready 4.3 s after its restart |

- `baseline` (`3bd874d`), alternating with the first row, reached 84,157, 72,418 and 78,972 events/s. That
  overstates the gain: on another machine it reached 221,000 to 357,000, against 495,000 to 525,000 for `f3c976d`.
- At saturation the commit p99.9 is about 9 s after 20 s and keeps growing, against 1.5 to 2 s for `baseline`.
  A key that makes calls runs one at a time, and the busiest ones fall behind at that rate.
- `hub` saturates at about 150,000 to 180,000 events/s. Its one thread spends most of its time on JSON.
  [The journal](hot-key-throughput.md#decision) has two faster variants, and their costs.

## Against the peers

At saturation Dockslip handled 3.5 times the events of Kafka Streams 4.4.0 with fsync, and 2.2 times those
of Kafka Streams with neither fsync nor outside calls (1.8 times in its slowest run). It sustained 300,000
events/s at a p99 below 100 ms, and Restate 1.7.12 sustained 1,000.

![p99 latency against throughput](../docs/images/peers.svg)

The peers ran `skewed` between three runs of commit `5f90ad2`, all on the same cores of another idle machine. Each row is one verified
run of 60 s, and Dockslip's are from its second. Latency ends when the client receives the event's output.
Such machines vary by about 25%: on another, Kafka Streams with neither reached 263,724. The cores waited
154 s for their host around Restate's run, and under 6 s around each of Kafka's.

| system | fsync | calls | offered/s | events/s | p50 ms | p99 ms | CPU µs/event |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Dockslip | yes | journaled | 150,000 | 150,005 | 5.3 | 24 | 32 |
| | | | 300,000 | 299,996 | 10 | 40 | 20 |
| | | | 400,000 | 400,018 | 18 | 142 | 18 |
| | | | saturation | 479,067 | | | 16 |
| Kafka Streams | yes | not journaled | 1,000 | 1,000 | 72 | 142 | 1,865 |
| | | | saturation | 138,693 | | | 50 |
| Kafka Streams | no | not journaled | 3,000 | 3,000 | 29 | 66 | 1,628 |
| | | | 6,000 | 6,000 | 33 | 88 | 877 |
| | | | saturation | 197,983 | | | 40 |
| Kafka Streams | no | none | 80,000 | 79,988 | 56 | 94 | 62 |
| | | | 100,000 | 99,991 | 54 | 91 | 54 |
| | | | saturation | 217,846 | | | 36 |
| Restate | yes | journaled | 1,000 | 1,000 | 17 | 89 | 4,743 |
| | | | 1,500 | 1,499 | 18 | 106 | 3,658 |
| | | | saturation | 2,042 | | | 2,717 |

```sh
benchmarks/peers/compare.sh dockslip    # or kafka-streams, kafka-streams-fsync, restate
benchmarks/peers/plot.py                # draws the plot from benchmarks/peers/results.csv
```

`compare.sh` holds each row's settings. The harnesses of [Kafka Streams](../benchmarks/peers/kafka-streams/README.md) and [Restate](../benchmarks/peers/restate/README.md) describe their tuning and limits.

## Other loads and interfaces

### 4 million keys and 40 million timers

The small workload with `--keys 4000000 --timers-per-key 10 --rate 150000`, which is lighter than `fleet`, at `1bfa304`:

| options | result |
| --- | --- |
| `--duration 900` | Commit p50 7 ms and p99 37 ms; worst 10 s p99 83 ms. Per node, 4.7 GiB resident and 5.8 GiB of disk, as after 420 s |
| `--duration 70 --kill-at 60` | The node was ready 12.4 s after its restart. The longest wait was **1,544** ms, and the run ended with a backlog |

On earlier commits, the worst window was **115 to 389** ms while other work used the machine's other cores or its disk.

A restarted node is slow until the JIT compiler has caught up: under saturation it reaches half of its
throughput after about 8 s, and all of it after 20 s.

### Interfaces

Single verified runs of 60 s at `1bfa304`.

| options | events/s | commit p50 / p99, ms |
| --- | --- | --- |
| `--interface http --rate 50000` | 50,001 | 14 / 55 |
| `--interface ndjson --rate 150000` | 150,007 | 33 / 55 |
| `--interface kafka --rate 150000`, topic to topic | 150,077 | 27 / 52 |

On busier machines, earlier commits held the same rates with a p99 of 65 to 291 ms.

A batch is answered after its slowest call and partition, so its p50 includes the service's 20 ms, and a
stall of any partition delays every batch. Kafka's latency ends when the emit is read, committed, from
the second topic. [The journal](kafka-connectors.md#latency) has its breakdown and more runs.
`--interface kafka --rate max` reached 256,690 events/s in one earlier run of 20 s, on an EPYC of family 26.

### Journal reads

`--rate 150000 --journal-reads 20` reads the last 100 records of keys, 1,200 times per run. These are two
runs at `1bfa304`. The goal is under 50 ms.

| key rank | its records | p99, ms | slowest read, ms |
| --- | --- | --- | --- |
| up to 10 | several in each recent entry | 21; 23 | 33; 25 |
| up to 100 | an entry each | 24; 28 | 28; 33 |
| up to 1,000 | an entry each, on disk | 34; 29 | **50**; 31 |
| up to 10,000 | spread over the whole log | 28; 38 | 35; 38 |
| any | fewer than 100 | 33; 29 | 35; 32 |

A read waits for one commit. Records outside the leader's [index](../docs/journal.md#speed) take longer: without the index, the
slowest reads took **55 to 69** ms on a busy disk. The first reads after a node's start have taken up to **379** ms.

### Other workloads

Single verified runs of 10 to 30 s on the reference set-up, on a 32-vCPU AMD EPYC (family 26) whose other
cores and disk were busy. They are `skewed` and `--rate max` unless the options say otherwise.

| load | options | events/s | CPU µs/event | |
| --- | --- | --- | --- | --- |
| 10 KB events | `--padding 10000 --keys 100000 --in-flight 5000` | 22,508 | 162 | 675 MB/s of events on the three replicas' one disk |
| A key with 100,000 map entries | `--distribution hub --map-entries 100000` | 87,936 | 25 | one thread |
| State ten times the caches | `--distribution uniform --keys 2000000 --server-setting limits.dirty-state=32MiB --server-setting state.cache-size=16MiB` | 90,118 | 83 | RocksDB reads and compaction |
| 10,000 producers | `--producers-per-sender 3334 --in-flight 20000` | 309,047 | 25 | |
| Unbatched submits | `--interface java_single --distribution uniform --in-flight 5000` | 178,782 | 40 | |
| A `send` in every event | `--send` | 286,435 | 27 | two invocations each |
| A `callAsync` in every event | `--distribution uniform --always-call --call-async --rate 40000` | 39,992 | 151 | p99 20 ms; the last result came within 0.3 s |
| State reads | `--rate 150000 --state-reads 50000` | 150,052 | 35 | reads: p50 11 ms, p99 35 ms. One client completes at most about 120,000 a second |
| A consumer that catches up | `--rate 150000 --consumer-pause 15` | 150,016 | 34 | caught up in 1.1 s, at 2.2 million emits/s |

## Overload

These runs precede the work classes.

[`bin/bench overload`](../docs/benchmarks.md#overload) with `--warm-up 20`, on 32 virtual AMD EPYC cores: 8 for the three nodes, 8 for the clients, and 16 for
a second such run. The first row has the range of three runs. The others are single runs with `--max-backlog 8`. All were verified, and in none did
a timely ping fail to cancel its timer. The host's load varied, so the capacity after a run was 93 to 134% of that before it.

| interface, handler, partitions | overload, s | capacity, events/s | goodput, % | drain, % | latest idle timer, s | longest wait of a call, s | longest latency of a light client, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Java, trivial, 12 | 60 | 1,081,000 to 1,391,000 | 78 to 108 | 71 to 102 | 1.0 to 1.4 | 0.4 to 0.5 | 0.6 to 1.2 |
| Java, trivial, 240 | 120 | 765,000 | 92 | 86 | 3.9 | 4.7 | 7.0 |
| Java, 1 ms, 12 | 120 | 6,500 | 107 | 102 | 0.7 | 0.3 | 0.9 |
| Java, 1 ms, 240 | 36 | 6,300 | 100 | 99 | 1.2 | 6.2 | 18.5 |
| HTTP, trivial, 12 | 120 | 110,000 | 98 | 100 | 0.3 | 0.2 | 0.2 |
| HTTP, 1 ms, 12 | 48 | 6,200 | 97 | 98 | 1.0 | 0.4 | 2.9 |
| HTTP, 1 ms, 240 | 36 | 6,200 | 103 | 106 | 1.1 | 0.5 | 4.7 |

## Separate machines

Two-core virtual machines (AMD EPYC) in three zones, with TLS on and `skewed`, and one
[generator](../docs/benchmarks.md#several-generators) of four or six cores for about six nodes. The round trip is
2 to 3 ms, and network tunnels run on the nodes' own cores. The hosts are shared: the median node waits 2
to 3% of the time for its host, a tenth wait 9 to 17%, and a few have waited over 40%. Every run was verified. They
are of development builds with the changes of `f0d5dec`, and the later ones also with those of `210f335` and `2764dc4`.

### 150,000 events/s on 60 nodes

With `--keys 4000000 --timers-per-key 10 --reminder-interval 30 --senders 1 --rate 150000`, so 40 million
timers are armed and about 4,700 fire each second. The generators ran on the least contended of the
available machines; the nodes were not selected.

| run | period | commit p50 / p99 ms | worst 10 s p99 ms | call-free p99 ms | latest timer, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | The first 140 s after the preload | 12 / 45 | 78 | 38 | 298 |
| 1 | The next 140 s | 12 / 40 | 44 | 31 | 167 |
| 1 | 140 s with 40 of the 45 moves to 75 nodes | 13 / 46 | 55 | 40 | 1,122 |
| 2 | The first 150 s after the preload | 12 / 48 | 86 | 43 | 434 |
| 2 | 150 s with the whole growth to 75 nodes | 13 / 46 | 67 | 40 | 1,118 |

- **The call-free p99 misses its goal of 25 ms.** It depends on the hosts: three clusters of six nodes,
  at the same rate per node, had 19, 20 and 29 ms.
- Growth moved 135 of the 720 replicas (19%) in 95 s, and kept the p99 below 100 ms throughout. Its
  slowest event took 1.6 s, and its latest timer exceeds the steady state's limit of 1 s.

### Faults on 60 nodes

The same load from five generators, with `log.retention = 512MiB`. Beside it, `bin/chaos external`
recorded the history of 10,000 further events/s and 2 million timers on the same cluster. The last row is
from a second run. Their 5.3 and 3.3 million inputs had no violation, and the benchmark verified every key.

| fault | longest wait of a partition | recovery |
| --- | --- | --- |
| A node loses power for good | 591 ms | Its replicas were rebuilt 15 s after the `dead-node-timeout` |
| A node loses power for 10 s | 636 ms | |
| A node is paused for 30 s | 510 ms | |
| A zone is cut off for 20 s | 699 ms | |
| The hub's leader loses power and its disk | 432 ms, and 217 ms after its return | It voted again 11 s after its start |
| All nodes lose power for 10 s, and 2 million timers become overdue | 20 to 35 s | The last timer fired 47 s after the nodes' start. Until then, partitions stalled for up to 16 s |

`bin/chaos external` also ran alone. On three four-core nodes at commit `de264d1a`, a power loss of one node and then three of all nodes left no
violation among 6,526,435 acknowledged inputs of the Java client. No partition was unavailable for over 9 s.
The options were `--rate 30000 --duration 210 --seed 14001`. The nodes had a `log.retention` of 1 GiB and a
`limits.dirty-state` of 24 MiB, so that each wrote about 2,860 segments.

### Capacity

Keys and their ten timers are in proportion to the nodes. The rate rose in steps of 3,000 events/s per
node, each measured for 30 s after at least 25 s of warm-up. The first hub stays near
5,000 events/s (`--hub-share`). **Keys that make calls are limited to about 450 events/s**
(`--max-calling-share`), which is what the busiest gets at 150,000/s; on 60 nodes that redistributes
about 1% of the events. Such a key runs one call at a time, and at 1,500,000/s the busiest would need
47 calls of over 20 ms in each second. Each row has its own machines.

| nodes | highest rate without a growing backlog | its commit p50 / p99 ms | per node |
| --- | --- | --- | --- |
| 6 | 204,000 | 41 / 1,122 | 34,000 |
| 6 | 204,000, though it grew at 186,000 | 34 / 400 | 34,000 |
| 6 | 240,000, the highest tried | 89 / 1,567 | 40,000 |
| 6 | 240,000, though it grew at 222,000 | 129 / 2,822 | 40,000 |
| 20 | 560,000 | 50 / 393 | 28,000 |
| 60 | 1,680,000 | 36 / 467 | 28,000 |
| 60 | 1,680,000, though it grew at 1,500,000, with a p99 of 359 ms | 37 / 854 | 28,000 |

- **The goal that a node of 60 carries 80% of what a node of 6 does is not met reliably.** It carries 82%
  of the slower clusters' rate, 70% of the faster ones', and 76% of their mean. None of these rates
  meets a p99 of 100 ms.
- The slowest nodes set the limit. Offered 2,040,000 events/s, 60 nodes acknowledged 2,031,000 in both
  runs. At 1,680,000 the median node was 80% busy, the busiest 96%, and the busiest generator 68%. A
  [slow node](../docs/cluster.md#leaders) can give partitions only to its two peers.
- Without the limit on calling keys, and at commit `0b27563`, 60 nodes acknowledged 1,492,620 of
  1,500,000 events/s. The rest queued behind calls for up to 35 s, and the p99 was 4.9 s.

### 201 nodes

On one-core nodes with a heap of 1.5 GB, at commit `5f90ad2`, 201 nodes carried 150,000 events/s with a
commit p50 of 27 ms and a p99 of 128 ms. While one lost power, the p99 was 108 ms and the slowest event
took 880 ms. An idle node's process used 3.0% of its core at the median and 4.8% at most; after the load,
four used 5% or more. Its whole machine, with the network's tunnels, was 11% busy, against 5% without it.

## Full fault scenarios

`bin/chaos SCENARIO --seed 21` at commit `a6348858` and 50,000 events/s, on 16 cores of a busy 32-vCPU AMD EPYC virtual machine. The nodes
share their cores with the load and the recorder. That commit precedes the work classes, the early election and the row table.
Sixteen scenarios finished, and none broke a promise. `poison` was stopped after 8 minutes. Three missed a limit on time:

| Scenario | Result |
| --- | --- |
| `timers` | p99 lateness of 126 ms |
| `service-outage` | live p99 of 147 ms |
| `timer-storm` | with seed 4106 at `67c835c4`: drained in 21.0 s; live p99 of 109 ms; p99 of 463 ms for the new producer ([CHAOS-F2](../README.md#known-issues)) |

`slow-node --seed 3405`, on a later commit, recovered from its first three faults within 3 s. It took 10 s on the contended core, where the node was
below [every threshold](../docs/cluster.md#slow-nodes), and its heaps grew by 335 MiB against a limit of 323.

Earlier commits have failed on fewer or slower cores:

- `interfaces` needs about 12 cores to catch up after a fault. On 8, or on 16 that a build shares, its
  backlog outlasts the timeout of 90 s.
- On 8 cores, `timer-storm`, `service-outage` and `rebalance` have missed their limits on time, with
  a live p99 of up to 8.8 s in the storm.
- After `disk` restarts every node, the cold JVMs catch up at about 2.3 times the load. On a machine
  half as fast, the backlog can outlast the scenario's timeout of 90 s.
