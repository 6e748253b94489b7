# EDGE-F4: after a restore of Kafka, a source skips new records

**Found by** the independent client audit. A broker was restored from a backup at offset 100, after the source had read to 200.
The source applied 50 of 150 new records, without an error. After one more restart of the broker, it stopped as documented.

**Cause.** The restore keeps the topic's id and rewinds the controller, so the broker starts the same leader epoch again. The new
records then have the topic id, offsets and epoch of the lost ones, and the source stores nothing else about them.

**Fix.** See [the verification of offsets and transactions](../kafka-verification.md).

**Test.** `RestoredBrokerTest`.
