# Kafka connectors

## Problem

Both directions must be exactly-once across two systems that share no transaction. Each connector
therefore keeps its progress on its receiving side, where it commits with the data.

## A process of their own

Inside the nodes, connectors would fail over for free. But Kafka's client and three compression
libraries would be on the class path that applications see first, and a node's CPU is the scarce
resource. Kafka Connect would need a Connect cluster, and its sink tasks commit offsets to Kafka
separately from their effects. The connectors are a separate module and process instead.

## Source

Offsets as positions handle crashes by themselves. Three other cases needed more:

| case | first idea | why it fails | choice |
| --- | --- | --- | --- |
| Recreated topic | Put the topic id in the producer's name | Nothing is skipped, but nothing is reported either: the old topic's unread records are gone, and a refilled topic repeats events | One more producer, whose position is a fingerprint of the id |
| The same, while running | The consumer will fail | In Kafka 4.4, `Metadata` accepts the new id and `AbstractFetch` uses it with the old offsets. It fails only if the new log is shorter | Describe the topic after each poll, before submitting |
| Retention | `auto.offset.reset=none` | False alarms. The resume position travelled only with later inputs, and never passed a transaction marker, so a fully read and expired partition looked like a loss | `Producer.advancePosition`, once a second |

Position 0 is ambiguous: never started, or started on an empty partition. The first run stores the
start offsets before the fingerprint, so once the fingerprint exists, 0 means offset 0.

## Sink

| where the cursor lives | verdict |
| --- | --- |
| A consumer group's offsets, through `sendOffsetsToTransaction` | They expire with `offsets.retention.minutes`, and belong to topic partitions, which Dockslip's partitions are not |
| Headers of the records themselves | Retention deletes them, and a start must search every partition backwards |
| A compacted topic | Chosen. One small record per transaction |

One transactional producer serves all partitions. One per partition would let processes share a sink,
at the price of twelve times the transactions and buffers with the default partition count.

What Kafka's Javadoc says, and what follows:

- `initTransactions` completes the previous instance's transaction. The cursor is read after it.
- A `commitTransaction` that times out may still commit, and the producer can then only retry or
  close. Every failure takes one path: close, initialize again, read the cursor, and leave out the
  batches that it covers.
- A `read_committed` consumer stops at the first open transaction, which can be another sink's. The
  cursor is read up to the high watermark, not to the last stable offset.

Fencing alone cannot tell a superseded sink from one whose transaction the broker aborted, and two
sinks that both initialize again would fence each other forever. The cursor record has an epoch, and
the lower one stops. The first draft had a random instance id there. That needs the latest record,
so the check would have waited for the sink's own abandoned transaction to time out.
