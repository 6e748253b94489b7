# KAFKA-F9, KAFKA-F10, K15: missed and false truncations

**Found by.** The independent connector audit. K15 was a documented limit.

**Symptom.** A source skipped 50 records after a truncation. Another reported a loss when a deposed
leader had a shorter log.

**Cause.** The source stored offsets without leader epochs, so its consumer could not validate them.

**Fix.** A named producer per topic partition stores the epoch before any of its records is
submitted. A broker that does not know that epoch causes a retry. Since a detected truncation now
persists, `--skip-truncation-check` continues past it. A stale broker could also hide a recreated
topic, so the topic's id is read from the leaders that answered the poll.

**Test.** `SourceTruncationTest`, and the two source tests of `StaleBrokerTest`.

**Cost.** One more producer per topic partition, and one metadata request per leader and poll,
through Kafka's internal network client. Throughput was not measured. Offsets stored by an earlier
release have no epoch, so a truncation before the upgrade is found only if the log is still shorter.
