# What the fixes at the limits cost

## Method

Three nodes on 12 cores and the generator on 12 others, on an otherwise idle machine. The commits ran alternately, and each list is in the order of the runs. Every run verified all state, emits and calls.

| case | options of `bin/bench` |
| --- | --- |
| `fleet` | `--workload fleet --keys 400000 --rate 100000 --warm-up 14 --duration 12` |
| With an archive | The same, and `--server-setting archive.uri=DIRECTORY` |
| Messages | `--send --keys 100000 --warm-up 10 --duration 8` |
| Kafka | `--interface kafka --keys 100000 --warm-up 10 --duration 8` |

## Call records, outbox reports, the record of running inputs, leased fetches and the sink's offsets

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

The warm-up of 10 s was too short for the saturated cases. In the runs with 267,000, 232,000 and 195,000 events/s, the JIT compiler still took 12 to 19 µs per event, against 1 to 4 in the fast ones. The fast Kafka runs suggest a cost of about 8% and 20 ms, from one run of the new code.
