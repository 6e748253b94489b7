# KAFKA-F1, LEADS-F2: a sink read its cursor from a deposed leader

**Found by.** The independent connector audit at a restart, and the audit of earlier leads in a
running sink.

**Symptom.** 4,000 committed records for 3,000 emits, or a sink that could not start again.

**Cause.** A broker that is cut off from Kafka's controller still answers reads as the leader. The
sink took its high watermark for the end of the cursor topic.

**Fix.** The sink writes and aborts a barrier record, which only the real leader can acknowledge,
and reads up to its offset.

**Test.** `StaleBrokerTest.startingSinkReadsLatestCursor` and
`runningSinkKeepsLatestCursorAfterFailedTransaction`.

**Cost.** One aborted transaction for each new producer. A read from a stale broker can take 30 s to
fail.
