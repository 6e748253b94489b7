# CALLS-F2, HISTORY-F2: a call result let a timer overtake the input that cancels it

**Found by** the independent audits of calls and of histories, separately.

**Symptom.** 50 of 50 timers fired although their pings had reached the leader 600 ms before the due time.

**Cause.** A result entered the inbox with the current time, past the inputs in the admission queue. Every timer that is due
before the head of the inbox fires first.

**Fix.** A result takes the arrival time of its key's oldest queued input. `QueuedArrivals` indexes the queue by key, and only
when a lookup needs it.

**Test.** `TimerTest.callResultDoesNotLetATimerOvertakeAQueuedInput`.

**Rejected.** The arrival time of the oldest input of any key lets a late result overtake a timer of an idle key.

**Cost.** One hash table entry per queued input while lookups happen. Not measured.
