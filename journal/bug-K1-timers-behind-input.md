# K1: timers waited behind the inputs of other keys

**Found by** the simulator, and on real processes by the independent tester of histories.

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

**Rejected.** Refusing input once the queue is 2 s long also bounds the delay, but it refuses exactly the pings that would
cancel timers, and does nothing about a first burst.

**Cost.** Under overload, input waits for late timers, and a spilled input is written twice. While a timer waits for a queued
input of its key, `dockslip_timer_lag_seconds` omits it.
