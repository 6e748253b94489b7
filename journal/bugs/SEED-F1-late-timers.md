# SEED-F1, J20 and K1: timers were 5 to 18 s late without a fault

**Found by** model testers, with `bin/simulate`, in about one seed of 1,000 to 4,000.

A seed repeats only at its commit. Each was run there with prints of the timers', the admission's and the scheduler's decisions, which change no schedule. There were four causes.

| cause | seeds | fix | test |
| --- | --- | --- | --- |
| A client reports an input until its whole batch is answered. The key's input had run, and the rest of its batch took seconds | 7700189, 7700503, 7704525 of `103c1311`; 7700811 of `fbcda552`; 2000630 of `8f080797` | While timers wait and a batch has been unanswered for 0.5 s, the client asks for its last admitted position (`GetLastPosition`), and omits the inputs up to it | `LateTimerTest.timerWaitsOnlyForTheInputsOfASlowBatchThatHaveNotRun` |
| The same, for the repeat of an input that an earlier instance had submitted. Its batch was refused or queued for seconds | 27012494 of `3d97b67a` | The same. The positions that were used at the opening are omitted at once | `timerDoesNotWaitForTheRepeatOfAnInputThatHasRun` |
| A new leader took every due timer for the backlog of an outage, which got a few steps in 7 s | 7702555 of `fbcda552`; 2001233 of `8f080797` | Only 3 s without a leader make a backlog. The header stores where an unfinished one ends, so a handover neither starts nor ends it | `timersThatAreDueAtAHandoverDoNotBecomeABacklog`, `backlogOfAnOutageStaysOneAcrossAHandover` |
| A message for the key had arrived before the due time, and waited in the queue for seconds | 27011779 of `3d97b67a`; 5083 of `19d89fae` | A message holds a timer for [under 1 s](../message-watermark.md), and then leaves the firing incomplete | `MessageWatermarkTest.messageAtTheEndOfASlowBatchHoldsItsTimerForLessThanASecond` |
| A split's copy throttled timers like input, to about four per second | 7701905 of `103c1311` | Obligations pass the throttle, unless they have kept all input waiting for 10 s. The split then still ends | `LateTimerTest.timersDoNotWaitForTheCopyOfASplit` |

A fifth cause showed after those fixes, in seed 6430113 of `d5ebe72a`. A key with a due timer and a later input was in a backoff for its messages, and then joined the backlog instead of the urgent keys.
The same happened after every other backoff, including the wait for the clients' answers. `RunnableKeys` now remembers the urgency (`RunnableKeysTest.keyWithADueTimerIsUrgentAfterItsBackoff`).

The split's throttle, with the simulator's entries of 256 bytes, is also what made the partition slow in all but two of these seeds. J20's seeds of `047b6798` and `81b1ca86` were not traced.

**The commit rounds** cause none of them. In both seeds of `3d97b67a`, the timer was checked about once per second and deferred each time.

They may add to the time that clients take to answer, which reached 140 ms with 62 simulated clients. A key with 50 timers per second stalled for about 280 ms whenever it had used up those answers,
and fell 1 s behind in `ClientPopulationTest`. It now takes the later answers that the lookups of its replaced hints have fetched, and stays within about 0.7 s.

**Failed attempt.** At first the leader told the client its position, whenever a report named a key and a batch of that client had been queued for 0.5 s. That needed no new frame.
Seed 46001649 of that version was 8.7 s late: the batch had been admitted, and its resends were refused before they reached the queue. Only the client knows that a batch is unanswered.

**Cost.** Two requests per second from a producer whose batch is stuck while timers wait. After a failover, the timers of up to 3 s run before input instead of beside it. A burst of timers prolongs a split.
All fixes but the last need format 5, and the first two a client of this release.

**Seed 27012357** of `3d97b67a` was an error of the simulator. An automatic split began in the run's last 0.1 s, and `HealthMonitor` looked for the leader of a child without replicas. A run now also waits for such splits to finish.
