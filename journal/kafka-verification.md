# Verifying Kafka's offsets and transactions

## The source's state is one token per topic partition

A source had three producers without inputs, whose positions held the topic's id, the leader epoch and the start
offset, and a fourth that counted openings to detect a rollback of the connector. Positions only grow, so none could hold
a checksum. All of it is now the token of the topic partition's own producer, and the producer of partition 0 is the claim.
`Format3SourceState` reads the old producers until the tokens are stored. On real processes, a source of `57d229ee` that was killed
under load, upgraded, and killed twice more applied each of 14,917 records once. Format 4 has no rollback, so the counter is gone.

The cost: a source that `57d229ee` ran, then `3f50a6f`, and then this release can have a stale leader epoch. It stops
with a false truncation, and `--skip-truncation-check` continues.

## EDGE-F4: a restored broker repeats offsets and epochs

| option | verdict |
| --- | --- |
| Compare the last record at each start only | Misses a source that runs through the restore |
| Fetch from the last record in every poll | No fetch could wait for new records, and the consumer's prefetch would be discarded each time |
| Compare it again whenever the consumer has opened a connection | Chosen. A restore closes every connection. The consumer hides that, but counts it in `connection-creation-total` |

The token is up to a second behind the position. The source therefore submits the records after the token's again, and the
cluster [compares them](position-content.md). Its position updates form a chain, because a flush reports a conflict
only once, and a later update would have stored a token that hides it.

**The last record was not enough.** An audit restored a broker and put an identical record, with its timestamp, at the source's last
offset: 49 new records were skipped. And if Kafka had deleted that record, nothing was left to compare. These options were reasoned, and the last was built:

| option | verdict |
| --- | --- |
| More records: the first of the leader epoch, or samples at doubling distances | A log that repeats those is still missed. No check of a part of the records is exact |
| Read the whole topic at each connection | Exact, but terabytes per broker restart |
| Commit the offset to a consumer group before each poll is submitted, and stop if it is lower later | Exact, since a restore rolls the group back too. But a paused predecessor's late commit stops its successor, and each poll waits for a write |
| Resubmit from the group's offset, and let the cluster compare | A running producer cannot lower its position, and old checksums are gone |
| **Commit a digest of all records, and read again only what follows the group's offset** | Chosen. A late or lost commit costs only a longer read, and an idle source needs no record at all |

Kafka's consumer and admin client repeat a commit on a new connection, so one that waits during a restore would reach the restored group and
hide the rollback. `CommittedDigests` therefore commits only on the connection on which it has read the group.
The first build had no digest before the first record, so the audit found that a source with `start = latest` was still unprotected. An empty
digest is now committed before the first token is stored, and its absence stops the source.
The price is a permission for the group, and a source that waits while the group has no coordinator.

**A consumer group that is newer than the topic** (open) hides the rollback, and leaves the leader epoch and the last record as evidence. Take two logs that differ in one record which the source does not read
again: every answer that it gets is the same, so it continues in both or stops in both. Only reading all records is exact. Comparing the last batch's producer id and sequence would catch a replay with equal
timestamps, but needs raw fetches, misses producers without idempotence, and would take a compaction for a restore; it was not built. `RestoredBrokerTest.stopsIfItsConsumerGroupIsNewerThanTheRestoredTopic` is an expected failure.

## N9: compaction

Compaction leaves gaps that look like aborted records, so a loss cannot be detected. A compacted topic is refused unless
`allow-compaction` says that this is intended.

## EDGE-F5: a transaction without markers

The damage comes from the producer's *next* marker, which decides the open records in each partition separately. So no
transaction begins, and no emit is acknowledged, until `describeProducers` shows the previous transaction closed in each
partition. That replaces the pause of 4 ms after each commit, which waited for the same markers.

Reading the emits back with `read_committed` would show the same, but it doubles the traffic, and waits for every other
producer's open transaction. The sink does not abort the open records itself: that needs a cluster-wide permission, and is wrong if
the other partitions have committed.

On real processes, with `transaction.timeout.ms=1500`, one of 9 kills of a single broker left a transaction without markers, in all
four partitions. The sink stopped and named them. After their abort and a restart, the topic had each of 49,122 emits once.

## S2: transaction protocol 1

Below `transaction.version=2`, a delayed `EndTxn` can end a later transaction of the same epoch.

| option | verdict |
| --- | --- |
| Refuse such brokers | Excludes every Kafka 3 cluster |
| A new epoch for each transaction | One more round trip to the coordinator, and a new producer, per commit |
| A new epoch after a connection has closed during `EndTxn` | Chosen. The client repeats an unanswered request only after closing its connection, so otherwise no request is outstanding |

`DelayedRequestTest` delivers such a request to a broker at version 1.

## N10: added partitions

Stopping the sink when the count changes leaves a window until it notices. The sink instead computes each record's partition
from the count in its checkpoint, so no key moves until `partition-count` is set.

## Hosted brokers

The cursor topic's segments are 64 MiB, above the reported minimum of 50 MiB. Settings that a broker does not report are
skipped, and defaults are not repeated at creation. This was tested with a stubbed `describeConfigs`, not with those services.
