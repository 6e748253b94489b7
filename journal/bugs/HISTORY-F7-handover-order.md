# HISTORY-F7: a handover let a timer overtake a queued input

**Found by** the independent audit of histories.

**Symptom.** After a SIGTERM 0.2 s past the due time, 20 of 20 timers fired before inputs that had arrived 1.1 s before it.

**Cause.** The queue is lost with the term, and the successor's outage began at the last entry's time.

**Fix.** The header of every entry holds a grace period that begins at the oldest queued arrival, and ends 2 s after the
entry. Only a successor uses it. The fields keep their meaning, so a node of the previous release honors them too.

**Test.** `TimerOrderTest.inputThatWasQueuedAtAHandoverPrecedesALaterTimer`.

**Failed attempt.** The first version added the age of the queue to the grace period, and marked that with an end 1 ms after
the entry. A long queue then held all timers for the full 4 s, and the marker was a new meaning of an old field.

**Cost.** After a change of leader with queued input, timers wait up to 2 s, and an input that is late by that much can still
cancel one, as after any outage.
