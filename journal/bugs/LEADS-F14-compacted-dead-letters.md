# LEADS-F14: compaction discarded dead letters

**Found by.** The independent audit of earlier leads.

**Symptom.** 750,000 of 3,000,000 bytes remained.

**Cause.** A record's fragments share one key.

**Fix.** The source refuses a compacted dead-letter topic, at its start and before each copy.
Distinct fragment keys would not protect whole records with one key, or tombstones.

**Test.** `SourceRecoveryTest.stopsInsteadOfCopyingRecordToCompactedTopic`.

**Cost.** One request per dead letter. The topic must exist, and the source needs `DescribeConfigs`
for it.
