# CATCHUP-F2: a slow sync of the journal restarted a move's snapshot forever

**Found by** the independent audit of [CI-F5](CI-F5-move-backlog.md)'s fix, with fsyncs of 400 ms on the receiver and a `log.retention` of 8 MiB. The drain did not end.

**Cause.** The receiver grants credit for journal chunks once they are durable, and was silent until then. With segments of 1 MiB, four chunks took over 10 s, so both
sides took the other for dead, and the transfer began again. That defect is older, but CI-F5's fix exposed young clusters to it.

**Fix.** A receiver that waits for its own log sends heartbeats, and does not count the wait as its sender's silence.

**Rejected.** Heartbeats without a bound: a stalled disk would keep one of the sender's four transfers, and its log. They end after a minute without any sync.

**Test.** `MoveCatchUpTest.transferWaitsForASlowSyncOfItsJournalButNotForever` fails without the fix. With it, the audit's drain ended after 42 s.

**Cost.** A stalled receiver occupies its sender for 70 s per attempt instead of 10 s.
