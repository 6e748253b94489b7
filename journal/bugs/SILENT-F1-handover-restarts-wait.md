# SILENT-F1: a handover restarted the wait for a silent client

**Symptom.** On real nodes, a client went silent 3 s before a planned handover, and 39 timers were up to 6.2 s late. After a kill of all nodes,
one partition had three leaders in 10 s, and its timers were up to 8.8 s late. The independent history check found both.

**Cause.** A new leader gave every known client the whole grace period.

**Fix.** A wait of over 1 s is stored in the client's row, and a successor continues it. After an outage that is longer than the grace period it
starts again, since the overdue timers would otherwise fire before a client that has returned can answer. The minute after which a client is forgotten
still started again, until [RECORD2-F3](RECORD2-F3-silent-client-expiry.md).

**Tests.** `SilentClientTest` and `SlowClientTimerTest.handoverDoesNotRestartTheWaitForASilentClient`.
