# K1: timers waited behind the inputs of other keys

**Found by** the simulator, and on real processes by the independent audit of histories.

**Symptom.** Behind 40,000 inputs of 1 ms, timers of idle keys were 42 s late. Seeds 14307395, 14311421 and 14311594 at `3f50a6f`
failed `TimersTimely`.

**Cause.** No timer passed the arrival time of the oldest queued input of any key. A probe at `3f50a6f` showed that in the first
violation of each seed: one request stayed at the head of a congested partition's queue for 8.3, 5.3 and 7.1 s or more, the timer horizon stood
still for as long, and the timer fired once it moved.

**Fix.** Order is a property of one key.

- After 0.5 s, a timer waits only for queued inputs of its own key.
- If there is one, the queue up to that input is *spilled* into the inboxes without running
  (`InboxSpill`). A producer's positions stay in order that way. Spilled inputs count as queued until they have run, so
  `limits.queued-input` still refuses new ones.
- Keys whose inputs keep a due timer waiting have a run queue of their own.
- Shares count steps, so 64 slow inputs allowed only 64 timers. The turn of timers now grows with their lateness.
- Timers have a reserve of detached runs.
- One key's due timers get 10 ms per turn, instead of 1,024 firings of any length.

The simulator draws entries of 256 bytes again.

**Test.** `TimerOrderTest`, from `keysWithManyDueTimersDoNotDelayAnIdleKey` to `timerStartsWhileInputsHoldAllDetachedRuns`.

**A crash in the first version.** Slow handlers at four times the capacity stopped two of three nodes. The shares were chosen once to
select a step and again to take it, and other partitions changed the memory budget in between. That race existed before,
between the ordinary shares and housekeeping. `memoryThatRunsOutDuringTheChoiceOfAStepDoesNotChangeIt` shows it.

**At saturation.** Three further changes followed.

- Spilling doubles the work if handlers are fast. `RunCostMeter` now allows it only if they take 16 times as long as recording their results.
  A first threshold of 4 was too low: on starved cores, the fleet's ratio of about 2 was measured as up to 9.6. A slow resend is exempt: with the
  threshold, the script of K8 failed again, after a restart on busy cores.
- A call's result waited behind the spilled inputs, for 8.7 s after 30 s of overload, and for 31 s with handlers of 20 ms. Such keys now pass the others
  in `RunQueue` and `WaitingRuns`, which gave 0.5 and 0.6 s. The input itself still waited up to 27 s for its first run.
- Late timers get their share [in time](REVIEW-F1-timers-starve-input.md), and not in steps.

Three nodes with three partitions shared three cores with the client. One producer offered twice the measured capacity for 120 s. Each column
has 585 probes, on the machine's clock. Pings were submitted 2 s before the due time. Each row is one run, with the threshold of 4.

| handler | latest timer: idle key; key with earlier input | cancelled timers that fired: other producer; same producer | a timer's rate-limited call: until its attempt; from there to its result |
| --- | --- | --- | --- |
| Trivial; `submit` blocked above 188,000 events/s | 2.0; 3.0 s | 0; 29 | 0.4; 0.1 s |
| Computes for 2 ms (before `RunCostMeter`) | 1.0; 2.2 s | 0; 0 | 0.1; 0.5 s |
| Computes for 20 ms | 0.6; 1.1 s | 0; 0 | 0.1; 0.1 s |
| Blocks for 2 s | 0.7; 1.1 s | 0; 0 | 0.2; 0.1 s |

**Still open.** The [fleet benchmark](../cost-of-fixes.md) at saturation, alternately, on a host that withheld CPU time:

| commit | seconds that the virtual CPUs waited | events/s | latest timer, s |
| --- | --- | --- | --- |
| `2098ff0` | 288; 24; 34 | 121,152; 296,216; 243,478 | 7.5; 0.7; 1.0 |
| `10e663c`, with the threshold of 4 | 79; 81; 151 | 290,432; 174,051; 100,485 | 0.9; 5.6; 4.5 |

The waits differ too much to tell whether the changes cost throughput. Three cold nodes on two cores had a timer 9.6 s late. A queue that cannot be
spilled has the same effect, which an expected failure in `BufferedInputTest` shows.

**Rejected.** Refusing input once the queue is 2 s long also bounds the delay, but it refuses exactly the pings that would
cancel timers, and does nothing about a first burst.

**Cost.** Under overload, input waits for late timers, and a spilled input is written twice. While a timer waits for a queued
input of its key, `dockslip_timer_lag_seconds` omits it.

**Superseded.** The spill caused a [collapse](../credit.md), and is deleted. Credit keeps the queue short instead, and a timer behind an earlier input of its own key waits for it.
