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

## Settings that undo the guarantees

The first version reserved only the properties that it set itself. `partitioner.class` has no value
to set, so `RoundRobinPartitioner` passed and spread a key over all partitions. Reading every
property of Kafka 4.4's producer gave the rest of the kind:

| property | harm | now |
| --- | --- | --- |
| `partitioner.class` | Key order. A partitioner that only hashes the key would be safe, but that cannot be checked | refused |
| `interceptor.classes` | Can change a record's key, partition or topic, also the cursor's, and drop a source's records | refused |
| `transaction.two.phase.commit.enable` | Transactions no longer time out | refused |
| `retries = 0`, more than 5 requests in flight | Kafka refused them, but only when the first producer was created | refused with the file |

The cursor topic copied only the replica count, and only at its creation. `min.insync.replicas` and
the flush intervals came from the broker's defaults. Refusing a weaker topic would have stopped
every existing sink at the upgrade, and of two sinks that share the default cursor topic, the
stricter would fail whenever the other created it. So a sink raises the settings, and never lowers
one. Adding replicas needs a choice of brokers, which stays with the operator. The tests have one
broker: they check the settings, not a loss of replicas.

## Dead letters above the topic's limit

The commonest reason for a dead letter is a value over 1 MiB, and a topic's default limit is 1 MiB
too, so the dead-letter topic refused just those records.

| option | verdict |
| --- | --- |
| Demand or set the source topic's `max.message.bytes` | Not sufficient: the limit applies after compression, the copy has more headers, and the source's limit may have been higher once |
| Copy only the origin and a prefix | The record is lost with the source topic's retention |
| Fragments, halved until Kafka accepts them | Chosen. Nothing is lost, and no limit has to be known |

## Latency

Topic to topic, 150,000 events/s had a p99 of 131 to 330 ms on a shared machine. Temporary timers in
the connectors gave a sampled event's median age: 8 ms at submission (the generator's producer
lingers for 5), 15 ms at the cluster's acknowledgement, 24 ms in the sink's handler, and 34 to 48 ms
at its commit. A transaction itself took only 5 ms, so emits mostly waited in the sink.

| cause | change | its own effect |
| --- | --- | --- |
| A consumer prefetched one answer, with the first few emits. Later ones waited for two transactions | It collects answers into the next batch | Not resolved: its only separate run was disturbed (p50 51 ms, p99 175 ms) |
| A transaction took the first batch that arrived, so the partitions alternated in groups. One that began before the previous markers were written met the broker's backoff of 20 ms | A pause of 4 ms after each commit | In a trial with 3 ms, the p99 of a transaction's flush fell from 25 to 29 ms to about 8 ms |
| The source received some fetches about 200 ms late | The OS sizes the consumer's receive buffer, instead of Kafka's 64 KiB | Seconds with such a stall: 33 of 60 before, 0 of 60 after. The p99 was 476 and 216 ms, while the host withheld 2.6 and 1.7 cores |

The first two changes looked sufficient after three runs with a p99 of 55 to 69 ms. Alternating runs of
30 s then showed a better median and a *worse* tail:

| commit | p50 ms | p99 ms |
| --- | --- | --- |
| Before | 40, 42 | 85, 97 |
| With the first two changes | 32, 34 | 158, 149 |

Maxima for each second then revealed the third cause: a record's age at submission was either
about 45 ms or about 260 ms. The difference matches TCP's minimum retransmission timeout, and the
buffer is about one segment on loopback. That explanation was not confirmed by a packet capture, the
older commit was not examined for these stalls, and the alternating runs were not repeated afterwards.

Wrong guesses: the garbage collector takes 4 to 7 ms per second once the connectors are warm, and the
nodes' JVM options for the broker and connectors changed nothing (p99 57 against 55 ms). Describing the
topic after each poll costs about 1 ms.
