# Compaction counted as a restore of Kafka

Found by a model tester. A source with `allow-compaction` could not reach its broker for 20 s. It then reported lost records, at each start.

**Cause.** The comparison of the records after the committed digest ignored `allow-compaction`.

**Fix.** With that setting, a different digest is accepted, with a warning, if some of its offsets have no record. Without a gap, nothing was compacted, and the source still stops.

**Test.** `LogComparisonTest`.

**Cost and limits.** A hash cannot tell compaction from replacement. With gaps, which transaction markers leave too, only the leader epoch and the last record reveal a restore.
