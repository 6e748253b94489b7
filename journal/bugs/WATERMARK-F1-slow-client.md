# WATERMARK-F1: a slow client delayed every timer beyond 5 s

**Symptom.** `SlowClientTimerTest` has one client whose answers arrive every 2.8 s. Other keys' timers fired up to 5.6 s late.

**Cause.** `KnownClients` had one query per client at a time. A timer waited for the query that was unanswered at its due time, then for
the next, and with a lagging client for a third that named its key.

**Fix.** While a query is unanswered and timers wait, a further one follows every 0.5 s, and names the due keys. A timer therefore waits for
at most two of those intervals and one answer. Silence counts from the oldest unanswered query, and a silent client gets no further one,
so at most seven are unanswered.

**Rejected.** A bound on each timer's total wait would fire timers ahead of the input of a client that is connected and advancing.
Further queries at the usual spacing of 10 ms would send 300 per partition to a client that is already short of CPU time.
