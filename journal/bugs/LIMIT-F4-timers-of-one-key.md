# LIMIT-F4: one key's timers took a round of queries each

**Found by** a model tester, on a real node. With 60 idle clients, a key with 50 timers per second of 2 ms each was 62 s late after 10 s.

**Cause.** After 10 ms or a detached run, the key's hint moved to the current time. Its lookup then needed new answers, 500 ms apart, although the old ones covered the remaining due times.

**Fix.** A fourth cursor returns to such a key with a lookup for its *due time*. If the release time is behind because a client lags, it reuses the key's part of the earlier lookup.
The stored hint is unchanged, so the cursor may drop any entry.

**Cost.** At most 2,048 hints and 2,048 one-key lookups per partition.

**Test.** `ClientPopulationTest.timersOfOneKeyShareTheClientsAnswers`. The real case is now at most 143 ms late.
