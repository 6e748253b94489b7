# EDGE-F4: after a restore of Kafka, a source skips new records (open)

**Found by** the independent client tester. A broker was restored from a backup at offset 100, after the source had read to 200.
The source applied 50 of 150 new records, without an error. After one more restart of the broker, it stopped as documented.

**Cause.** The restore keeps the topic's id and rewinds the controller, so the broker starts the same leader epoch again. The new
records then have the topic id, offsets and epoch of the lost ones, and the source stores nothing else about them.

**Not fixed, and not attempted.** The source would have to store a hash of a record with its offset, and read that record again at
each start and reconnection. That needs further producers, whose positions can only grow, and a rule for records that compaction or
retention has removed. A mistake there stops healthy sources, as in [EDGE-F1](EDGE-F1-false-truncation.md).

**Test.** `RestoredBrokerTest`, an expected failure.

**Workaround.** Rename the source after the restore.
