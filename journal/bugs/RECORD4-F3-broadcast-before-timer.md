# RECORD4-F3: a broadcast ran before a timer that was due earlier

**Found by** a model tester. While a client was silent or lagging, a broadcast from 1 s after a due time cancelled that timer, in 3 of 3 rounds each.

**Cause.** A broadcast took the path of call results and redrives, which backdates an input to the time that all clients have reached.

**Fix.** Its event has the time at which it reaches the key. That alone would fire every waiting timer ahead of its buffered cancellation, so a page ends at a key whose due timer may still have an earlier input. The broadcast
continues once the clients have passed that due time, or 10 s after it. Waiting until they pass the *page's* arrival would add a lagging client's whole delay to each page.

**Tests.** `BufferedInputTest.broadcastFromAfterTheDueTimeRunsAfterTheTimer` and `broadcastDoesNotFireATimerAheadOfABufferedCancellation`.

**Cost.** Beside a lagging client, a broadcast waits at each key with an overdue timer.
