# Review of the changed tests

A model that wrote none of the changes reviewed them at `b2177988`, and the later changes of `TimerCheckers` and `LoadGenerator`.
It changed no checker.

## Planted faults

The question was whether the [short scenarios](ci-verdicts.md) still report faults of the product. Each row is a run of
`bin/chaos kill --short` with seed 1, in a scratch copy. Up to two runs shared four cores, at a load average near 200.

| fault | result |
| --- | --- |
| none | passed |
| Responses to input are sent before the commit | `PROGRESS`, after a `POSITION_GAP`; 20 of `DURABLE_ACKNOWLEDGEMENT` in `partial-check.txt` |
| The call id that is sent depends on the node's process | 1 of `STABLE_CALL_ID`, 1 of `JOURNALED_CALL_RESULT` |
| Timers are due 300 ms early | 1,471 of `TIMER_NEVER_EARLY` |
| Each process repeats one emit | 2 of `EMIT_EXACTLY_ONCE`, and 4 other violations |
| Every 100th timer is removed without its handler | `PROGRESS`; 37 of `TIMER_EXACTLY_ONCE` in `partial-check.txt` |
| One partition runs nothing after all nodes were killed | `PROGRESS`, which names the partition |

Three more runs passed, each with one lost timer per process. Two lost the 100th firing, which belongs to the node's `WarmUp`, as a
log of the second showed. The third ignored the 50th `set`, which `WarmUp` probably made too. A planted fault must skip that phase.

A real loss can be reported as `PROGRESS` alone, so read `partial-check.txt` before blaming the machine. A short run still counts
as one long fault, so `TIMER_DEADLINE` and `TIMER_ORDER`'s rules for a healthy cluster cannot fail in it.

## Checkers

The verdicts come from reading, except where a run is named. Three stricter variants ran together on seeds 1 to 120.

| change | verdict |
| --- | --- |
| `TimersTimely` exempts a timer with an earlier event of its key | Needed, but **too loose**: an event that runs after the timer excuses any lateness, so the grace period for a stalled producer is not checked. Excusing only events that ran before the timer fails seed 88, where the product is right: the producer advanced for 3.9 s after the due time, and the timer fired 1.1 s after its first refusal, at a grace period of 1 s. A repair needs the refusals in the history. `BufferedInputTest.stalledProducerLetsItsTimerFireWithIncompleteInputs` covers one case |
| `CallResultsStable` accepts "unknown" for a call that the service refuses | **Too loose**: it requires no earlier attempt with an unknown outcome and no change of leader, so a product that reports every refusal as unknown passes. `CallRefusalTest` covers definite refusals |
| `FailuresHaveCause` accepts a version divergence after a refused call | **Slightly loose**: any earlier `RETRY` of the key counts. Requiring the same invocation passed the 120 seeds, but would be wrong for a delayed `RETRY` that meets the next pause |
| `FailuresHaveCause` counts a call's window from the invocation's time | As the contract allows: a call may expire early by the clocks' error |
| `RefusedInputsNotApplied` excuses an equal command of another instance | As strict as possible: the two cannot be told apart, and half of the resent commands still differ |
| `RestoreApplication` sets absolute due times | Hides no defect. The guarantees say that timers stay late if they are set while two clocks disagree. With delays again and without `CLOCK_JUMP`, the 24 restore simulations of those seeds passed |
| `TIMER_DEADLINE` counts from the key's last earlier input | Right, except that "earlier" uses the load's scheduled time. An input that a blocked `submit` buffered after the due time also moves the deadline |
| `TIMER_DEADLINE` exempts a timer whose earlier input ran after it | **Too loose**, like `TimersTimely`: the lateness has no bound. Without another sender, `TIMER_ORDER` reports that input on a healthy cluster |
| The timer checkers allow for dead letters | Needed, but **slightly loose**: a dead letter without a recorded outcome excuses all later timers of its key, and `mayHaveFired` does not require that it was submitted after the due time |
| `TIMER_ORDER` allows the injected clock offset, 50 ms for a watermark, and uncommitted registrations | As the documented limits allow |
| The short `poison` run accepts "3 leaders were lost" for the unbounded allocation | **Too loose**: one input then costs three elections, which delays other keys, and the run cannot tell this from a heap guard that reacts too late. The fallback is documented, and full runs still require the error |

The other replaced tests were not reviewed, nor was any scenario but `kill` run.

## The six loose checkers, tightened

A second model, which wrote no product code, changed them. Seeds 1 to 820 pass. The first version failed seed 18, where the product was right:
it took the term of a result's first run, which never committed.

| checker | rule now | planted fault |
| --- | --- | --- |
| `TimersTimely` | Every idle interval of a key with a due timer counts, also one that an event ends. An earlier event excuses it only until its producer stalls, which `StallRecorder` reads from the frames | A client that never reports a stall. Only seed 88 of 300 shows it, so it is no `Mutation`; `CheckerExemptionTest` has the history |
| `CallResultsStable` | "Unknown" needs a change of leader, or a failed or timed-out attempt up to the first answer. That now also holds for at-most-once calls | `REFUSAL_REPORTED_AS_UNKNOWN`, on 38 of 40 seeds |
| `FailuresHaveCause` | The `RETRY` must have been unconfirmed when the invocation first ran | `CheckerExemptionTest`. `VERSION_PIN_IGNORED` shows on 4 of 40 seeds |
| `TIMER_DEADLINE` | The wait for a buffered input ends when its source gets no durable outcome for 5 s, or a later input of the key is accepted | two histories in `PromiseTest` |
| Dead letters in both timer checkers | A letter excuses nothing after its delivery, and fires a timer only if it was buffered after the due time | two histories in `PromiseTest` |
| Short `poison` | **Unchanged.** The fallback is in the contract, and whether a collection outlasts an election timeout depends on the machine. The run already fails if a node exits. `AllocationWindowTest` now pins the guard's limit, and `ContainmentTest` requires its error on real processes | A limit of half of the free heap fails two tests of `AllocationWindowTest` |

`TIMER_DEADLINE` sees no partitions, so a producer that stalls in one and advances in another still excuses the wait.

## Tests that the redesigns replaced

By reading, by the same model.

| change | verdict |
| --- | --- |
| `WorkSharesTest`, `ResendDetectorTest`, `OverdueTimersTest`, two rates of `ServiceQueueTest` | They asserted constants of deleted mechanisms. The replacements bound the new floor from both sides, and require that input starves no overdue timer |
| The two-table assertions of `RowCacheTest`, and `RowArenaTest` | As strict for answers. `RowCacheBoundTest` asserts the memory bound at every step |
| Four tests of the refusal at `limits.row-index` | The refusal is gone, and a test on real storage reads more keys than the limit holds |
| `KafkaFaultTest` no longer kills the broker between a transaction's decision and its markers | **Narrower**, and justified: the sink stops there by design, which `TransactionWriterTest` checks on an edited log. No test now meets that window under load |

## The changes from `bbfde055` to `c94793f5`

A model that wrote none of them read the changes of all 104 existing files of tests, checkers, scenarios and clients. None was deleted. Most only gain cases, or lose an `@ExpectedFailure`.

| change | verdict |
| --- | --- |
| The restore simulation resumes every key that a lost call has paused | **Loosened:** a restore that paused the keys of kept calls passed. `LostCallPausesItsKey` now reports a named call that no restore can have lost, and `KEPT_CALL_PAUSES_ITS_KEY` plants that fault. The first version failed 4 of 60 restore seeds. They pass since it excuses the [tie with the cut's time](call-records.md), and so do the first 200 |
| The recovery simulation and the chaos scenario `restore` do the same | **Loosened**, and left so. `ArchiveCheckTest` and `LostCallTest` check which keys are paused |
| `SlowNodeTest`'s handler writes state in all tests | **Another workload** for the existing tests. They have the old one again, and pass |
| `LogSpaceTest` gives both full disks a reserve | **Narrower.** The enlarged disk has none again |
| `SplitFaultTest` expects 0 lost messages if the log has them | Deliberate, but it did not check that they arrive. It now counts them |
| `CostBudgetTest`'s row `message` | Deliberate, for [resent messages](messages-after-recovery.md) and [outbox reports](message-watermark.md). In sum, it has 17% more checkpoints, 8% more row writes, 9% more log and 14% more peer bytes |
| `ArchiveRestoreTest`, `RecoveredMessageTest`, `SplitHistoryTest`, `ArchiveCheckTest` | Deliberate: lost messages are resent, fewer conflicts are refused, and lost calls pause their keys. The losses and the refusal are still tested, under the conditions that remain |
| `ConsumerHandoverTest`: a close takes 5 minutes instead of 10 s | Deliberate, and now bounded from both sides |
| `QuarantineTest` reports the crash itself | Deliberate. `CrashLoopTest` covers the report on real processes |
| `FailuresHaveCause` | Accepts a divergent call that had no attempt, but now requires an earlier, terminal refusal in the same invocation |
| `TimersOrderedWithInputs`, `HealthMonitor`, `LoadGenerator`, `KafkaFaultTest`, `StateReadStallTest`, `UnboundedWaitWarningTest`, `MessageWatermarkTest` | Stricter. The new rule for messages omits a cluster's first ones, which is J7 |
| `ErasureTest`, `OutputConsumerTest`, `TransactionMarkersTest`, `IdleCpuSamplerTest`, `ThreadedWorkerSchedulerTest`, `WallClockTest`, `MutantRunner` | As strict |
| `ARCHIVE_NOT_COMPARED`, `BROADCAST_OMITS_KEYS` | **Broken:** the calls that they rewrite had moved, so `MutationTest` failed. They name the current ones |

**New tests on a busy machine.** `DeployCommandTest` assumed that node 1 replays, although a deployment skips a node that misses the status timeout of 2 s. It now finds the node. That failure was not observed.
The new tests that start nodes or brokers ran on two shared cores beside three busy loops, and passed three times. That of `HttpApiTest` was only read.

`late_timer_count` is a limit on a real clock in CI. It was 0 in eight short runs of `timers` on two shared cores, although timers were 5 to 15 s late at p99, because slow inputs excused them.

## The simulated operator's restore after a refused recovery

A model tester who had not written `15563538` judged it slightly less strict. It compares the archive's last entry with the survivor's last *change*, so a wrong refusal for a newer archive can pass as a right one.
It should compare last entries. That is not done yet.
