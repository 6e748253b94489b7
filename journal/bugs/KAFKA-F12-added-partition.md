# KAFKA-F12: an added topic partition stopped the connector

**Found by.** The independent connector audit.

**Symptom.** A superseded source fenced its successor, and a source exited after 10 s of a cluster
outage.

**Cause.** The new partition's producer was opened unconditionally, with the request timeout.

**Fix.** The source checks its claim before each opening, retries for 12 h, and reopens its
producers if a predecessor has fenced one.

**Test.** `SourceRecoveryTest`.

**Cost.** One more request per opened producer.
