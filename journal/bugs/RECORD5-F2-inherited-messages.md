# RECORD5-F2: after a handover, a timer overtook an earlier message that cancelled it

**Found by** a model tester, who restarted nodes in turn or split partitions while messages cancelled timers 20 to 200 ms before their due times.

**Symptom.** With links of 10 ms, 36 of 24,593 timers fired ahead of their cancellation, and none of 13,106 without a handover. Each such firing reported incomplete inputs.

**Cause.** Commit times were only in the leader's memory. A message that the next leader inherited had none, so it was ordered by its arrival, and fired the timer that had waited for it.
A split or a deployment restarts the leader too.

**Fix.** A leader's last entry stores the times in `OUTBOX_HANDOVER` rows. Any other inherited message is ordered by its new leader's start, which is an upper bound, and still makes the firings ahead of it incomplete.
[The design](../message-watermark.md#a-change-of-leader) has the options, and what a failover still loses.

The tester's script ran once for each cell, with links of 10 ms. No run had a wrong watermark.

| timers that overtook their cancellation | before | after |
| --- | --- | --- |
| Six restarts | 8 of 20,291 | 0 of 18,296 |
| Six splits | 7 of 10,328 | 0 of 10,094 |

**Cost.** A handover writes one row of up to 256 ranges for each outbox with undelivered messages, and a leader looks for that row when it loads an outbox. Format 5 has one more table. `CostBudgetTest`'s budgets are unchanged.

**Test.** In `MessageWatermarkTest`, these failed before:

- `timerWaitsForAMessageThatAHandoverHasBrieflyDelayed`
- `messagesThatAreConfirmedBeforeTheDueTimeCancelTheirTimersAcrossASplit`
- `timerWaitsForAMessageThatAFailoverBeforeTheDueTimeHasBrieflyDelayed`

`messageThatCommitsAfterTheDueTimeRunsAfterTheTimerAcrossAHandover` checks the other direction. 400 simulator seeds from 2,212,001 had no violation.
