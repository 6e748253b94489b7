# A long comparison of a topic repeated without end

Found by a model tester. A source's group had expired, and its comparison outlasted the broker's `connections.max.idle.ms`. It started again 7 times in 60 s, and read no new record.

**Cause.** A digest may be committed only on the connection that read the group, and that one was idle during the comparison.

**Fix.** The comparison sends a request on that connection every 500 ms. Committing the prefix instead, as suggested, would store a digest that is not verified yet: only the final hash can be compared.

**Test.** `SourceRecoveryTest.continuesAfterAComparisonThatOutlastsTheIdleTimeout`.

**Cost and limits.** A lost connection still restarts the comparison.
