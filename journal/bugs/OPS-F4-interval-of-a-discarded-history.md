# OPS-F4: the lost interval omitted a discarded history

- **Found by** a model tester, on real nodes.
- **How it showed:** after `recover --source-node`, `enable-calls` printed an interval that started 7 s after ten lost events with calls.
- **Cause:** the interval started at the kept copy's time, which each election among its isolated nodes advances.
- **Fix:** it starts no later than the first recovery that the partition's history does not continue (`GroupHistory.findDiscardedStartTime`). If that one had itself continued an earlier history, the placement has no time for the events that it brought back, and the interval starts with that history.
- **Cost:** longer intervals. Choosing a history for the second time can give one that starts in 1970.
- **Test:** `SplitHistoryTest.lostIntervalCoversTheDiscardedHistoryOfACopyThatRanInIsolation`.
