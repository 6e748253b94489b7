# EDGE-F5: a restart of a single Kafka broker makes a sink duplicate or lose emits

**Found by** the independent client audit, with one Kafka 4.4.0 broker that is its own controller.

| connector's settings | fault | result |
| --- | --- | --- |
| defaults | SIGKILL, down for 62 s | 3 of 5 runs. Two had 1 and 4 duplicates without an error. In one, two sinks had 24 and 41, and the process stopped |
| defaults | SIGKILL and an immediate restart, 12 times | exact |
| `transaction.timeout.ms=1500` | SIGKILL, 7 times | 18 and 22 duplicates among 47,320 emits |
| all timeouts near 1 s, fast compaction of the cursors | SIGKILL or SIGTERM | 3 of 3 runs: a sink stopped. In one, 8 acknowledged emits were lost |

Three brokers with a separate controller were exact through 4 restarts. A full outage of several brokers was not tested.

**Cause.** Kafka's segment files show that the starting broker logs a transaction as complete, and writes no markers to its partitions.
The producer's next marker then decides those records, in each partition separately. The sink's next commit publishes aborted records, and
the abort of its barrier discards a committed cursor. Why the broker skips the markers was not determined.

**Fix.** See [the verification of offsets and transactions](../kafka-verification.md).

**Test.** `TransactionWriterTest.doesNotCommitRecordsOfAnAbortedTransactionWithoutMarker`, which removes the marker from a stopped
broker's log, since the restart itself is a race, and `doesNotReportACommitWhoseMarkersAreMissing`.

## Regression: the check asked a former leader

The reproduction of LEADS-F2 cuts the cursor topic's leader off from the controller. It passed at `57d229ee`, and made no progress
with the first version of this fix. Load was not the cause: the sink had exited, with "still open at offsets {dockslip-cursors-0=7}".
The former leader had appended a cursor record that it could not replicate, and never received the marker. The admin client kept
sending `describeProducers` to it, since it still answers as the leader. Conversely, it would have hidden a transaction that is open
on the real leader.

Each request now names its broker. After a transaction, that is the leader in the producer's metadata, which has acknowledged the
records. A new producer may itself have stale metadata, so its check asks every broker for the leaders, and takes the highest leader
epoch. An unreachable broker that Kafka still lists delays that by up to `request.timeout.ms`. The check can still be wrong if only the former leader answers.

That alone still failed the reproduction, with "dockslip-cursors-0 stayed at offset 9 of 12 for 30 s" in each attempt. The fix of S2
replaces the producer when a connection closes during a commit, as the one to the former leader does, and the new producer reads the
cursor. Each new consumer started at the only bootstrap server, which was the former leader, and never learned of the current one. That
consumer now starts at the leader that has acknowledged the barrier. With both changes, 3 of 3 runs had each of 3,000 records once;
one had all brokers as bootstrap servers.

**Test.** `TransactionMarkersTest`, with a stub as the former leader, and
`StaleBrokerTest.sinkReadsCursorFromLeaderWhileBootstrapServerStaysStale`.

## The fault test met the same defect

`KafkaFaultTest` kills its single broker under load, and failed once with the sink's stop. The broker's log showed the recovered coordinator
sending markers before its own listener was open. That stop is the documented behavior, so the test was wrong to exclude it. It now pauses the connector
until no transaction is decided and unfinished, kills the broker, and resumes the connector during the outage. Open transactions and unanswered requests
still meet the kill.

## The abort repeated records

The manual's steps after the stop were exact only if every partition lacked its marker. Otherwise the sink resumed from an earlier cursor, and wrote
the committed part again. [The repair of an unfinished transaction](../unfinished-transactions.md) skips that part.

**Test.** `UnfinishedTransactionTest`. `KafkaFaultTest` no longer allows repeats after the abort (J50).

## J9: only the former leader answers

A sink that reached only a cut-off former leader reported that broker's open transaction, and invited a needless abort. Kafka elects a leader among the in-sync
replicas. So the report now needs an answer from each of them, in the metadata of the highest known epoch, and the sink retries until then. Requiring that for
every start was rejected: a sink that reaches all leaders, but not some follower, would never write.

**Test.** `TransactionMarkersTest.retriesIfOnlyTheFormerLeaderAnswers`, with a stub as the former leader.
