# The independent check of the release

A model that wrote none of the audited code, apart from the one fix below, read each change, built directed cases, and ran the reproductions, the full fault scenarios and the
history check. The machine's load average was 55 to 435 on 32 cores, so no result here is a measure of speed. The last audited code is `047b6798`; [one fix of the client](final-simulation.md) followed it. It differs
from `81b1ca86` in how a leader queries a client that has registered twice, and in a retry of `cluster up`.

## Finds

| find | class | found by | outcome |
| --- | --- | --- | --- |
| A restore of an earlier timeline brought back a key that a later timeline had erased, if that timeline had started before the key's split | wrong answer | reading; then `ErasureTest` | [Fixed](erasure.md#splits-and-restores) by the auditor. |
| A deleted log file can reappear after a power loss, because a purge does not sync the directory | none | `LogCrashTest` | Not changed: the next start deletes it again |

| directed case | result |
| --- | --- |
| Crashes, power losses, full disks and failed fsyncs during a purge of the log (`LogCrashTest`) | 2,000 seeds passed |
| SIGKILL during a purge of the rows, beside checkpoints (`PurgeCrashTest`) | 60 kills passed |
| The new JSON checksum against the frozen one: deep, long, mutated and malformed documents | 1.5 million were equal |
| The new row compressor: round trips and its bound on the output | 1.2 million rows passed |

The last two were temporary programs. Deferred entries, the full-speed rebuild, coalesced writes, ordered batches with idempotency keys, dropped resends of erased keys,
reloaded tokens and `recover --accept-empty-partitions` were read without a find. The last four never ran on real nodes in this check, and neither did S3 or the chart.

## The late and overtaking timers of seeds 303, 309 and 310

[The previous check](audit-phase-3.md#histories) left these untraced. Its checker required that *every* input which was submitted before a due time runs first. The manual also lets
another producer's later input fire the timer, and lets a timer wait for its key's earlier input. The checker now names the cause of each case, and reports one
without a cause. It also compares every input with the watermarks of earlier firings, during faults too. The old histories were not kept, so seeds 502 and 503 repeat their condition: cold nodes, no fault,
a load average of 95 to 165, and a partition up to a minute behind.

| in seed 503 | count |
| --- | ---: |
| Pairs of a firing and an earlier input that ran after it, where the key's next invocation was another producer's later input | 309,559 |
| The same, where it was a message | 330,810 |
| The same, where the input's last attempt was not earlier | 1,998 |
| The same, without a cause | 0 |
| Inputs that ran after a firing whose watermark covered them | 0 |
| Timers over 5 s late, within 5 s of their key's previous invocation | 2,522 |
| The same, after waiting for an earlier input that then ran later or failed | 124 |
| The same, without a cause | 1 |

**The order violations were the checker's error.** One timer of 23,468 was 5.9 s late without a cause in its key's history. That fits the known issue K1, a node that is starved of CPU time, but was not proved.
The check cannot know a message's submit time, so it accepts any message as the later input.

## Histories

| seed | commit | faults | besides | invocations | result |
| --- | --- | --- | --- | --- | --- |
| 501 | `8f080797` | none | | 168,025 | passed |
| 502 | the same | none | more load than the nodes could run | 351,593 | **1,189 late timers**, before the checker knew the wait for an earlier input; no order violation |
| 503 | the same | none | likewise | 268,172 | **one late timer**, as above |
| 504 | `2113917b` | 11 | four nodes, 6 splits, 40 moves, 34 erasures, a purge every 2 s | 211,281 | passed |
| 505 | `dc56b44c` | 11 | slow fsyncs, 1 deployment, 33 erasures, 2 bursts | 271,750 | passed |
| 601 | `81b1ca86` | 12 | 1 split, 1 deployment, 59 erasures | 263,753 | passed |
| 602 | the same | 11 | 3 overloads of 30,000 events, which ended after 14 to 32 s | 309,910 | passed |
| 603 | the same | 17 | four nodes, slow fsyncs, 5 splits, 17 moves, an emptied disk, 183 erasures, 2 bursts | 270,526 | passed |
| 604 | the same | none | a receipt is dropped on purpose | 100,260 | the checker found it, and nothing else |
| 605 | `047b6798` | 15 | 5 splits, 3 bursts | 217,956 | passed |

Faults were so dense that the 5 s deadline applied to 610 firings in seed 602, and to none in 601, 603 and 605. The watermarks were checked for all.

## Full fault scenarios

These had 16 cores at a raised priority, and 50,000 events/s unless a rate is given. Runs with a rate of 15,000 or 3,000 shared 11 to 14 cores with other work.

| scenario | commit | seed | load average | result |
| --- | --- | --- | --- | --- |
| `clock` at 15,000/s | `8f080797` | 4201 | 104 to 135 | **2,019 violations of timer order, and 16 late timers** |
| `clock` | `1e43a884` | 4108 | 248 to 218 | passed; 3.9 million inputs |
| `clock` at 3,000/s | `8f080797` | 4216 | 269 to 212 | passed; 0.3 million inputs |
| `clock` | `047b6798` | 4314 | 62 to 58 | passed; 4.0 million inputs |
| `disk` at 3,000/s | `8f080797` | 4213 | 131 to 109 | **100 late timers** |
| `disk` | `e6674f4e` | 4113 | 73 to 56 | passed; 11.5 million inputs |
| `hot-key` | `2113917b` | 4103 | 212 to 286 | passed; 4.4 million inputs |
| `hot-key` | `81b1ca86` | 4312 | 263 to 165 | passed; 3.9 million inputs |
| `interfaces` | `1e43a884` | 4106 | 136 to 112 | passed; 10.0 million inputs |
| `kill` | `dc56b44c` | 4111 | 109 to 79 | passed; 4.1 million inputs |
| `kill` | `67c835c4` | 4306 | 99 to 191 | passed; 3.8 million inputs |
| `operator` at 15,000/s | `8f080797` | 4203 | 150 | Stopped in its warm-up: the cores did not sustain the rate |
| `operator` at 3,000/s | `8f080797` | 4212 | 156 to 131 | **85 late timers** |
| `operator` | `e6674f4e` | 4114 | 56 to 57 | passed; 6.7 million inputs |
| `overload` | `8f080797` | 4101 | 101 to 160 | passed; 11.2 million inputs |
| `overload` | `81b1ca86` | 4309 | 163 to 121 | passed; 13.6 million inputs |
| `partition` at 3,000/s | `8f080797` | 4214 | 109 to 203 | passed; 0.4 million inputs |
| `partition` | `67c835c4` | 4304 | 102 to 115 | passed; 3.3 million inputs |
| `poison` at 3,000/s | `8f080797` | 4217 | 212 to 125 | No verdict: all steps ended, but the auditor had deleted a file of the run |
| `poison` at 3,000/s | `81b1ca86` | 4401 | 168 to 197 | **A partition was unavailable for 7.9 s. Ended early**: a key was quarantined for three lost leaders, before it could be for its allocation |
| `poison` at 5,000/s | `81b1ca86` | 4402 | 141 to 298 | passed; 1.3 million inputs |
| `random` at 15,000/s | `8f080797` | 4202 | 135 to 149 | **Ended in its warm-up**: the cores did not sustain the rate |
| `random` at 3,000/s | `8f080797` | 4211 | 152 to 156 | passed; 3.4 million inputs |
| `random` | `81b1ca86` | 4308 | 178 to 164 | passed; 11.9 million inputs |
| `rebalance` | `1e43a884` | 4109 | 141 to 106 | **a handover of 370 ms**, against 300 |
| `rebalance` | `67c835c4` | 4303 | 107 to 106 | **a handover of 363 ms** |
| `restore` at 3,000/s | `8f080797` | 4215 | 203 to 269 | passed; 0.2 million inputs |
| `restore` | `67c835c4` | 4305 | 115 to 102 | passed; 1.8 million inputs |
| `rolling-restart` | `1e43a884` | 4105 | 189 to 138 | passed; 2.1 million inputs |
| `rolling-restart` | `81b1ca86` | 4310 | 121 to 141 | passed; 1.9 million inputs |
| `service-outage` | `2113917b` | 4104 | 158 to 189 | **live p99 of 113 to 534 ms** |
| `service-outage` | `67c835c4` | 4302 | 89 to 107 | **live p99 of 104 to 246 ms** |
| `slow-node` | `1e43a884` | 4107 | 112 to 247 | **No recovery within 20 s on the contended core; heaps grew by 328 MiB, against 323** |
| `slow-node` | `81b1ca86` | 4313 | 157 to 63 | **Heaps grew by 333 MiB, against 323**; all four faults were recovered from within 3 s |
| `split` | `dc56b44c` | 4110 | 116 to 109 | passed; 3.9 million inputs |
| `split` | `67c835c4` | 4307 | 191 to 178 | passed; 2.6 million inputs |
| `timers` | `8f080797` | 4102 | 131 to 130 | **p99 lateness of 137 ms** |
| `timers` | `67c835c4` | 4301 | 61 to 92 | passed; 3.0 million inputs |
| `zombie` | `dc56b44c` | 4112 | 95 to 73 | passed; 2.8 million inputs |
| `zombie` | `81b1ca86` | 4311 | 298 to 263 | passed; 5.7 million inputs |

In `clock` 4201, all three nodes found the recorder silent at the same times, before any fault, so its timers fired by the rule for silent clients. The sampled violations
are from that time; the checker assumes that a cluster without faults is healthy. The late timers of `operator` 4212 and `disk` 4213 were not traced one by one. Those sampled fired
while the clients resent the input of an outage, on starved cores. Both scenarios passed on 16 cores. No checked history had a lost or repeated effect.

**`service-outage` and `rebalance` missed a limit on time in both runs, and `slow-node` its limit on memory.** No quiet machine was available, so it is unknown whether they meet them there.
The growth of the heaps was not analyzed. [`timer-storm`](timer-storm.md) has its own entry.

## Reproductions

The [18 ported cases](ported-reproductions.md) were left out, and so were the five that cannot pass: CLIENT-F17, K4, K9, LEADS-F18 and KAFKA-F4. Those five ran once, with their known results.

| commit | cases | result |
| --- | --- | --- |
| `8f080797` | 152 | 146 passed. The other six are below |
| `e6674f4e` | 53 | passed |
| `67c835c4` | 59 | passed |
| `81b1ca86` | 151: all but STORAGE-F4 and OVERLOAD-COLLAPSE | passed |
| `047b6798` | OVERLOAD-COLLAPSE | passed: 140,745 of 140,816 events/s after the overload. During it, with 6 s of input in the clients, timers were up to 8.5 s late; they were not traced |

| case at `8f080797` | cause | afterwards |
| --- | --- | --- |
| KAFKA-F3, LEADS-F5 | The freight example now uses REST paths and OAuth, which their mock services lacked | Passed with those paths and a token endpoint, and the same checks |
| HISTORY-F7, K8 | Their set-up was too slow for the due time | Passed unchanged |
| CALLS-F6 | 24 GB of responses took over 180 s, twice, at a load average over 200 | Passed with a timeout of 480 s, and unchanged at `81b1ca86` |
| STORAGE-F4 | Stopped after 600 s, with half of its events done | Passed unchanged at `dc56b44c`, in 490 s |

## Changed tests

| change | verdict |
| --- | --- |
| A short scenario pauses its operators during a stuck handover, and waits through up to four holds of a slow node | Accepted. Faults, seeds and checkers are unchanged. It no longer fails on a needless hold, which `SlowNodeTest` and full runs still do |
| `HttpApiTest` no longer repeats a batch after 429 | Stricter. It passed with fsyncs of 700 ms |
| `SlowLinkTest` has its original expected failure again; recovery runs check invocation ids per partition and per key | Stricter |
| `ControllerTest` bounds the moves to a node by the new limit | Accepted: a new test requires that limit exactly |
| `HealthMonitor` allows elections while a replica is held as slow | Accepted: only if the simulator has itself measured a sync of 100 ms. It does not bound that hold |
| `FailuresHaveCause` accepts a divergence at another call of the same script, after a refusal and a retry | Accepted: both causes are still required |
| The simulated operator accepts empty partitions, and repeats `recover` if a split has changed the plan | Accepted: `RetainedEffectsExactlyOnce` still reports lost keys, and each repetition needs a new partition |
| `TimersOrderedWithInputs` ignores submissions that were not applied | Accepted: `RefusedInputsNotApplied` reports one that ran |
