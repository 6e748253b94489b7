# EDGE-F1: a killed Kafka source reported a truncation, and never started again

**Found by** the independent client audit. A new leader epoch began with a transaction's marker, and the source was killed
between its commits of the position and of that epoch. Each restart reported lost records, although Kafka had all of them.

**Cause.** The source passed the offsets before a record first, and stored the record's epoch afterwards. The stored position was
then beyond the end of the stored epoch, which Kafka's consumer takes for a truncation.

**Fix.** Those offsets are passed after the epoch is stored. A first run with `start = latest` had the same mistake: if it was
interrupted after storing an epoch, the next one moved to the topic's new end and kept that epoch. It now adopts the current one.

**Test.** `SourceTruncationTest.continuesAfterFailureToStoreLeaderEpochThatStartsWithoutEvent` and
`repeatedFirstRunAdoptsTheLeaderEpochOfItsNewStartOffset`. The audit's case and its control apply 3 of 3 events.

**Cost.** None.

**Verdict.** A second independent audit confirmed the fix on real processes, with further faults, and found no record lost, repeated or skipped.
