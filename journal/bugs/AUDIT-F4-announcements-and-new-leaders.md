# AUDIT-F4: a change of leader forgot announced inputs

**Found by** the independent audit that checked clients' records against the promises.

**Symptom.** Timers waited for announced cancellations when their leader was stopped. The successor fired 20 of 20.

**Cause.** Each entry's header tells a successor from when inputs may have been lost. That time covered only queued requests.
During a spill, those had all arrived after the due time.

**Fix.** `LeaderClock.sealEntry` also counts the oldest announcement. It reaches back only as far as a timer could still wait,
because a blocked producer's announcement can be minutes old, and resent inputs would pass every blocked timer since then.

**Test.** `BufferedInputTest.newLeaderKeepsATimerWaitingForAnAnnouncedInput`. The audit's script then had 0 of 20, and so had its control.

**Cost.** While any producer is behind, a change of leader delays timers by up to 2 s, as a queued request already did.
