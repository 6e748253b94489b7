# RECORD4-F3: a broadcast ran before a timer that was due earlier

**Found by** a model tester. While a client was silent or lagging, a broadcast from 1 s after a due time cancelled that timer, in 3 of 3 rounds each.

**Cause.** A broadcast took the path of call results and redrives, which backdates an input to the time that all clients have reached.

**Fix.** Its event is dated no earlier than the partition's first page. That alone would fire the waiting timers ahead of their buffered cancellations. So a page ends at a key with such a timer until the clients have passed that
start, or for 10 s. It is answered as an empty page, so that no request times out.

**Failed attempt (QUEUE2-F3).** The first version dated each event by its own page, and waited until the clients had passed the key's first due time. A model tester found three faults. A second due timer was not waited for. The refusal outlasted HTTP's
timeout of 5 s. And with 30,000 recurring timers, the broadcast stopped at every key that was just due: 11 to 14 s instead of 2. A start time is fixed, so its wait happens once.

**Tests.** `BufferedInputTest.broadcastFromAfterTheDueTimeRunsAfterTheTimer` and `broadcastDoesNotFireATimerAheadOfABufferedCancellation`. On three real nodes beside a paused client, the timers now ran first in 3 of 3 rounds, and the broadcast took 2 s.

**Cost.** Beside a lagging client, a broadcast waits up to 10 s per partition and leader.
