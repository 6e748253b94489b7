# Verdicts that do not depend on speed

## The problem

`ScenarioTest` refused three of seven submissions, and failed on two cores. Its loads were open loops of 1,000 events/s or
more, its timeout of 90 s "without progress" was a total deadline, and it shared its cores with the module's other tests. A machine
that processed less than was offered built a backlog that outlasted the deadline. The incomplete history was then reported as
thousands of lost inputs.

## Decisions

| change | reason, and what was rejected |
| --- | --- |
| Progress is a new minimum of the remaining work | Any growing counter would wait forever for a timer that fires again and again |
| An endless load slows to 10 events/s at 2 s of pending inputs | With a hard limit, a saturated load would submit nothing during a loss of quorum, and that check would be empty. It now requires such inputs |
| A fault lasts until every partition has acknowledged 10 new inputs | A minimum within a fixed time would be another speed limit. This is stricter than before, when a short run needed no failover at all |
| A saturated run is throttled while it waits for a handover or a move | Both need a follower under 500 ms behind. A closed loop still saturates the machine; see the first run on two cores |
| An incomplete history is one violation | The checkers still run, into `partial-check.txt`, because a real loss also ends that way |
| The second Surefire execution is in a profile without `-Dtest` | That option applies to every execution, so a selected test would run twice |
| `CostBudgetTest` allows 5% in both directions | Over four seeds, the figures varied by up to 3.3%, and a hot key's row writes by 16%, which has an absolute tolerance. Equality would fail on every change of the random stream |

## Runs

The machine has 32 cores, and up to eight other builds and test runs shared it. No core was exclusive, so "two cores" was often less than one.

| commit | cores | load average | time | result |
| --- | --- | --- | --- | --- |
| `62ee85e4` | 16 | up to 172 | 390 s | passed |
| `62ee85e4` | 2 | up to 172 | 1,786 s | **2 of 16 failed.** `kill`, at about 130 events/s: the restarted node never led again, which led to the throttle. `poison`: the message loop needed 97 s |
| with the throttle | 2 | 80 | stopped after 12 scenarios | **`poison` failed**: a bug of the quarantine, see the [audit](audit.md#finds) |
| `819152db` | 16 | 108 | 272 s | **`interfaces` failed**: it expected status 200 for other events under used positions |
| `819152db` | 16 | 131 | 274 s | **3 failed.** `interfaces` again. `poison`: the input was quarantined for three lost leaders instead of its error. `clock`: the checker allowed 1 s of uncertainty while the two remaining clocks differed by 2 s |
| `819152db` | 2 | 130 | stopped | **`poison` failed**: the loop's inbox drains while its outbox grows, so the inbox's size was no measure of progress |
| `be1f0638` | 2 | 249 | stopped after 10 minutes | one scenario had passed, and none had failed |
| `be1f0638` | 16 | 127 to 196 | 277 s, 438 s | passed |
| `be1f0638` | 16 | 180 | 499 s | **`operator` failed**, with 11 inputs behind a watermark. By their keys and times, they are the pinned client's. It started 0.3 s before the cut, at a latency of 3 s, so its registration cannot be assumed to have committed. An input now counts as buffered only after its partition has acknowledged an earlier one |
| `be1f0638` | 16 | 211 | 537 s | passed |
| `76003345` | 16 | 204 | 774 s | passed |
| `be1f0638` | 2, at a raised priority | 136 to 240 | 1,778 s | **`operator` failed**: no `skip` succeeded within the 90 s that the run waits for one. No promise was violated, and the other 16 tests passed. The [injected failures had expired](bugs/J39-injected-failures-expired.md) |

Neither five passes in a row nor a pass on two cores has been shown.

`SuspectRunTest` slept 500 ms for the guard's thread to allocate its reserve. Without a reserve, 2 of 6 such programs ended in
`OutOfMemoryError`, and none with a soft array of their own. The test still fails 12 of 12 times without the collection that it tests.

## What still depends on speed

- A cluster must keep a leader at times, with election timeouts of 350 to 500 ms.
- A node must become ready within 90 s, and the waits for Kafka's processes and the operators' last commands are total deadlines too.
- `TIMER_ORDER` allows the clocks 1 s of uncertainty during a fault.
- The tests of `server`, `kafka`, `benchmarks` and the examples have total timeouts of 60 to 300 s. They were searched for
  sleeps and time limits, but not run on two cores.

## A node that never led again

CI failed at `8f080797`, which had passed on the development machine. After a cut, node 1 of the short `operator` scenario led nothing for 105 s,
while the live latency was 1 to 3 s.

| guess | test | result |
| --- | --- | --- |
| The node held itself as slow for good | Two simulator cases | **A real bug, but not this one:** its log had no such warning after the cut. A hold restarted at every delay, even at one that all peers shared. It now counts down whenever the node is not slower than they are |
| A handover waited for calls without end | Reading `CallDrain` | No: no attempt starts that would outlast the drain |
| The follower never stayed free of lag for 3 s | Logged why it was not ready, with delayed fsyncs | **Yes.** The 96 operators form a closed loop, which saturates the short runs' checkpoints of 64 KiB. The follower's state machine then waits for them |

Nine runs with slow fsyncs passed first, and proved nothing: the scenario replaces `LD_PRELOAD`, so the delay never reached its nodes. We noticed
only when 25 ms per fsync left a latency of 70 ms.

| fsyncs, with three cuts per run | before | after |
| --- | --- | --- |
| 30 ms | failed at the first cut, as in CI | passed |
| 10 ms, and 210 ms in a fifth of each node's 3 s periods | failed at the first cut | passed |

The throttle had two gaps: it left the operators running, and it started only at 2 s of pending inputs, while a follower lags from 0.5 s.
It now pauses them, and starts with the first outcome that takes 0.5 s. Throttling always after 15 s would be simpler, but would hide handovers that fail on an idle
machine. A short run also waits through a slow node's holds, as long as they count down. The audit reviewed both: a short run no longer finds
a node that is wrongly held, or handovers that starve under saturation. `SlowNodeTest` and the full runs still do.

The throttle was removed once [handovers finished under saturation](handover.md#handovers-under-saturation). `operator` then passed with
10 ms per fsync, with bursts, and with 30 ms.

## Headers that outlived their budget

A whole run with fsyncs of 6 ms, at a load average of 130 to 280, ended a node of `StalledClientTest` with `OutOfMemoryError`. Pausing the node while its
700 clients send made that certain, and showed two causes:

| cause | fix | failing cases of four after it |
| --- | --- | --- |
| A connection that the budget closes frees its parsed headers in a later task. One poll returned all 700 sockets, so no task ran | A poll returns at most 32 events | 1, from 3 |
| The check for revoked tokens, added an hour earlier, kept all headers of a refused request | It keeps the token alone | 0 |

The first fix applies to epoll. The JDK's selector, which other systems use, has no such limit.

## A recovery that met its own lock

At a load average of 220, `DataFormatTest` got `CONFLICT` from `recover`. Its cluster repeats the command while the nodes start, and the client sends each attempt to its first
ready link. An attempt on one node locks the others for 4 s, even if its plan is outdated, so the next attempt on another node was refused. The refusal is documented and says to repeat
the command, which `LocalCluster.startAndRecover` now does. The change of node is inferred from the code: that run's logs do not name the coordinators.

## Whole runs after these fixes

| commit | conditions | time | result |
| --- | --- | --- | --- |
| `626656b6` | fsyncs of 6 ms, load average 110 to 280 | 2,726 s | **`StalledClientTest` failed**, as above; all else passed |
| `a155dc5c` | fsyncs of 4 ms, and of 200 ms in 4% of the time; load average 60 to 220 | 2,406 s | passed |
| `81b1ca86` | load average 115 to 220 | ended with the server's tests | **Two tests failed** on the recovery's lock, as above |
| `320322f9` | two cores at a raised priority, on the same busy machine | 5,273 s | passed |
| `50581a8f` | fsyncs of 2 ms, load average 45 to 450 | 1,887 s | passed |
| `9c4c3da3` | load average 20 to 150 | ended with the Kafka tests | **`KafkaFaultTest` failed**, as below |

Five passes in a row were not shown.

## A Kafka source that reported a restore

After a broker's restart, a new connector stopped with "offset 7567 no longer holds what the source has read there", although nothing was lost. A new leader epoch stores the
source's token within a poll. Its digest then covered the poll's earlier records, while its last record was still that of the previous poll. A successor sought to that record, and
took the next one for a replacement. All parts of the token now advance together. `SourcePartitionTest` fails with the same message without that.

## Whole runs during the fixes at the limits

Both shared the machine with other fault runs, at load averages of 50 to 140.

| commit | time | failure | cause |
| --- | --- | --- | --- |
| `c94793f5` | 2,206 s | `RegionLossTest` expected `backup expire` to delete nothing, and it deleted one object | At that age only an unfinished write expires, which the test's kill of its node can leave. The test now removes those first |
| | | Two cases of `MutationTest` | The calls that they replace had moved |
| `9123731f` | 2,255 s | `RangeImportTest` | An import now reads its child's placement, which the test's host lacked |

`ScenarioTest` passed at `5a285241` with 10 ms per fsync, and 210 ms in a fifth of each node's 3 s periods.
