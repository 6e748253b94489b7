# LIMIT-F8: the 4,097th client made every firing incomplete

**Found by** a model tester, on a real node with 4,200 idle clients. The further ones submitted without an error, and timers did not know them.

**Cause.** A partition refused registrations beyond 4,096, while a listener accepts 16,384 connections. The client repeated them silently.

**Fix.** The limit is 32,768, so the listener's documented limit is the only one that clients meet. If crashed clients fill the table, a disconnected one is forgotten early, and
the watermark is held for a minute instead. The old limit bounded a pass over all clients in each round; passes are now 1 ms apart per 200 clients.

**Test.** `KnownClientsTest` (engine).
