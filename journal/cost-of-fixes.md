# What the correctness fixes cost

`3f50a6f` and `e9403ee`, alternately and three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine with a shared
host. Every run was verified. `e9403ee` has the [sealed log](bugs/K4-damaged-last-write.md), the fixes of timer order, and the
first version of the refusal of input that keeps timers on time. The fixes were not measured one by one.

```sh
bin/bench --workload fleet --keys 1000000 --server-cores 0-7 --client-cores 8-15 --json \
  --read-back-interval 50 --rate 100000,max --nominal-rate 260000 --duration 20
```

| measure | `3f50a6f` | `e9403ee` |
| --- | --- | --- |
| At 100,000 events/s: commit p50, ms | 5.4; 7.8; 6.7 | 9.1; 13.9; 9.7 |
| Commit p99, ms | 31; 46; 36 | 39; 59; 40 |
| CPU per event, µs | 66; 64; 66 | 65; 64; 66 |
| At saturation: events/s | 368,447; 270,507; 301,055 | 343,522; 205,992; 226,664 |
| Commit p99, ms | 389; 828; 690 | 398; 3,265; 1,885 |
| Latest timer, ms | 630; 1,053; 887 | 765; **5,321**; 1,542 |

The median commit takes 3 ms longer, which fits the two further fsyncs. The median saturation rate is 25% lower. In the two slow
runs the p50 halves while the p99 rises, so we suspect that input is refused too early and then waits for its retry.

## With the later fixes

The same method and command without `--json`, for `29d1c557`. Every run was verified.

| at saturation | `3f50a6f` | `29d1c557` |
| --- | --- | --- |
| Events/s | 254,133; 239,793; 299,608 | 181,767; 199,423; 229,158 |
| CPU per event, µs | 30; 32; 26 | 40; 38; 34 |
| Commit p99, ms | 1,006; 1,310; 542 | 1,251; 1,113; 1,154 |
| Latest timer, ms | 1,073; 1,215; 778 | 2,132; 1,767; 1,823 |

The median rate is 22% lower. The manifest mirror's thread takes 0.1 µs per event.

## With all fixes, on 4 million keys

[Performance](#format-3) has the runs of `e8d22d81`. An earlier set with the same command, whose vCPUs waited under 10 s
per run, gave the same ratio of 75%:

| at saturation | `3f50a6f` | `4dea6414` |
| --- | --- | --- |
| Events/s | 270,041; 271,319; 267,302 | 194,518; 237,379; 202,587 |
| Commit p99, ms | 561; 488; 557 | 2,941; 2,144; 2,126 |
| Latest timer, ms | 985; 953; 964 | 3,811; 4,440; 4,020 |

The latest timers at saturation are four times as late as before, presumably because they wait up to 3 s for announced inputs. Two runs of
`e8d22d81` exceeded 5 s, which is K1. Nothing was tuned.

## Format 3

Three alternating runs of `fleet` for 45 s on one idle machine, with `--rate 150000,max --nominal-rate 260000`. The median saturation rate is 25% below that of format 2, `3f50a6f`.

| measure | `3f50a6f` | `e8d22d81` |
| --- | --- | --- |
| At 150,000 events/s: commit p50, ms | 24; 29; 20 | 95; 44; 43 |
| Commit p99, ms | **109**; **153**; 91 | **3,906**; **170**; **174** |
| Latest timer, ms | 409; 432; 373 | **7,348**; 472; 465 |
| At saturation: events/s | 236,868; 266,744; 236,745 | 159,584; 215,942; 176,604 |
| CPU per event, µs | **33; 29; 33** | **45; 36; 42** |
| Commit p99, ms | 601; 543; 678 | 4,526; 2,009; 3,740 |
| Latest timer, ms | 961; 933; 1,484 | 4,600; 4,305; **6,029** |
| Time that the vCPUs waited for their host, s | 20; 58; 39 | 218; 5; 39 |

## Format 5, first fixes

`103c1311` and `bf2e2149` alternated three times on one 32-vCPU AMD EPYC machine, the release first. Every run was verified.

```sh
bin/bench --workload fleet --server-cores 0-7 --client-cores 8-15 --read-back-interval 2000 --rate max --nominal-rate 380000 --duration 40
```

| measure | `103c1311` | `bf2e2149` |
| --- | --- | --- |
| Events/s | 252,296; 254,004; 266,114 | 288,886; 376,951; 324,735 |
| CPU per event, µs | 28.8; 30.4; 29.2 | 26.0; 20.5; 23.6 |
| Commit p99, ms | 893; 1,133; 922 | 1,128; 460; 672 |
| Latest timer, ms | 1,585; 2,062; 1,564 | 2,988; 1,098; 1,585 |
| Disk bytes per event | 1,062; 1,032; 1,046 | 1,006; 1,021; 1,006 |
| Host wait, s | 71; 6; 6 | 75; 18; 37 |

The fixes show no cost here. We claim no gain either: none aimed at this path, the release had reached 374,000 to 396,000 on another host, and we did not trace the
difference. The candidates are the followers' larger checkpoints and the host's state. HTTP batches, an archive, `erasure.deadline`, splits and a restart's
catch-up were not measured. Each bug's file has the costs that follow from its design.

## The fixes at the limits

### Method

Three nodes on 12 cores and the generator on 12 others, on an otherwise idle machine. The commits ran alternately, and each list is in the order of the runs. Every run verified all state, emits and calls.

| case | options of `bin/bench` |
| --- | --- |
| `fleet` | `--workload fleet --keys 400000 --rate 100000 --warm-up 14 --duration 12` |
| With an archive | The same, and `--server-setting archive.uri=DIRECTORY` |
| Messages | `--send --keys 100000 --warm-up 10 --duration 8` |
| Kafka | `--interface kafka --keys 100000 --warm-up 10 --duration 8` |

### Call records, outbox reports, the record of running inputs, leased fetches and the sink's offsets

| | `bbfde055` | `2d08729f` |
| --- | --- | --- |
| `fleet`: CPU per event, µs | 41.2; 36.8; 35.8 | 40.4; 38.3; 39.4 |
| `fleet`: p99 without calls, ms | 28.4; 27.2; 27.0 | 28.5; 27.3; 27.4 |
| With an archive: CPU per event, µs | 47.5; 47.9; 44.5 | 46.5; 47.2; 54.8 |
| With an archive: p99 without calls, ms | 30.7; 30.2; 29.2 | 27.8; 28.1; 31.2 |
| With an archive: p99 of all events, ms | 43.4; 41.8; 40.0 | 42.3; 42.8; 48.0 |
| Messages at saturation, thousands/s | 413; 416; 398 | 267; 447; 363 |
| Kafka at saturation, thousands/s | 97; 371; 384 | 232; 195; 349 |
| Kafka: median latency, ms | 73; 117; 111 | 131; 112; 137 |

Call records keep the p99 of events without calls, which was the condition for their default. The archive was a local directory; a remote store adds its round trip to each call. The three nodes use about 390 MiB more disk, which is their reserves.

The warm-up of 10 s was too short for the saturated cases. In the runs with 267,000, 232,000 and 195,000 events/s, the JIT compiler still took 12 to 19 µs per event, against 1 to 4 in the fast ones.

### The saturated cases again

The same two cases with `--keys 50000 --rate max --warm-up 26 --duration 10`. The compiler took 0.5 to 1.4 µs per event, except 3.6 in the fastest run of messages.

| | `bbfde055` | `9123731f` |
| --- | --- | --- |
| Messages, thousands/s | 321; 403; 265 | 255; 227; 274 |
| Messages: CPU per event, µs | 23.3; 26.8; 25.7 | 27.4; 25.4; 28.7 |
| Kafka, thousands/s | 341; 379; 344 | 316; 326; 326 |
| Kafka: median latency, ms | 87; 76; 84 | 93; 88; 89 |

Kafka's rate fell by 5%, and its latency rose by 5 ms. The median rate of messages fell by a fifth, and their CPU time rose by 7%; both ranges overlap.
Messages now carry their commit times and origins, but we did not profile the difference.
