# A `start = latest` source skipped its records after a restore

Found by a model tester. A restore went back to before the source's first start. The source started at the topic's new end without a warning, and 0 of its 300 records were applied again.

**Cause.** Without a token in the cluster, the source took its start for a first run. The consumer group still had the earlier start, but nothing read it, and the next commit overwrote it.

**Fix.** A first run reads the group. If that has digests, `latest` starts at the recorded start, and at offset 0 in a partition that was added since.
`earliest` starts no later than the recorded start, so it stops if retention has deleted those records.
The suggested `LogDigest.startOffset` was not enough: `--skip-truncation-check` and an upgrade from format 3 start a new digest. The group's metadata therefore gets the first run's start as a third field, where the two differ.

**Test.** `SourceRestoreTest.resendsFromItsFirstStartIfTheClusterHasLostAllItsProgress` and `earliestSourceStopsIfRetentionHasDeletedWhatTheClusterHasLost`. `stopsIfTheClusterHasLostAllItsProgressAndItsGroupHasExpired` shows the open case, as an expected failure.

**Cost and limits.** One more request at a first run. If Kafka has expired the group too, neither system has a trace of the source, and it is a new one. Stopping every new `latest` source in a restored cluster was rejected. The previous release takes metadata with three fields for an expired group.
