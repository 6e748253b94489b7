# WATERMARK-F1: a slow client delays every timer beyond 5 s

Open. `SlowClientTimerTest` has one idle client whose answers arrive every 2.8 s. Other keys' timers fire up to 5.6 s late.

`KnownClients` counts a client as silent after 3 s without an answer to its current query. A timer can wait for the query
that is outstanding at its due time, and then for the next, so a client that is never silent holds it for two such
periods. A lagging one may need a third for the lookup by key. An untried fix bounds each timer's total wait by the grace period,
and lowers its watermark instead.
