# CLIENT-F14: producers with waiting inputs filled the heap

**Found.** By the independent client audit, with one producer per event for a paused key.

**Cause.** `waitingProducers` was outside every budget.

**Fix.** It shares the budget of the producer cache.

**Test.** `LateOutcomeTest.producersWithWaitingInputsStayWithinTheirMemoryBudget`.

**Attempts and cost.** An evicted producer gets its outcomes by a query, about 10 s later. Evicting even the
last one failed `LimitTest`, so each partition keeps one.
