# OPS5-F2: 256 reads made a copy look empty

- **Found by** a model tester, who read keys between their last change and the loss of a majority. `103c1311` has the same code.
- **How it showed:** two returning nodes deleted the last copies of a split's child. With a plain loss of two disks, the plan said that a complete copy had none of its keys, and `recover --yes` never returned.
- **Cause:** `CopySummary` searches 256 entries for the last change, and each linearizable read writes an entry with only the header. It then took the checkpoint's time, which is 0 before the first checkpoint, and 0 means "empty".
- **Fix:** it takes the time of the log's last command instead, which is 0 only for a child that is not active. That also covers a child whose last change precedes its activation.
  Searching further back was rejected, because the reads block the event loop and their number has no bound.
- **Cost:** one more read per summary. After such reads, the plan shows the time of the last read, up to which the copy is complete.
- **Test:** `SplitHistoryTest.planHasTheTimeOfEachCopyAfterManyReads`.
