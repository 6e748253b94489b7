# APP-F14: records that commit after their leader has stepped down are not counted

Found by the independent application audit. After two nodes were paused for 3 s, the metrics had 37 of 60 dead letters.

**Cause.** The counters ran in the commit callbacks of a term, which end with it.

**Fix.** They belong to the speculative entry in `ReplicatedRows`, which outlives the term, and run if it commits.

**Test.** `RecordMetricsTest`. A node that crashes, or installs a snapshot, before it learns of the commit still does not count it.
