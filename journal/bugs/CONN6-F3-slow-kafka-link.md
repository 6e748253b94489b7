# CONN6-F3: a connector with a backlog never advanced on a slow link to Kafka

- **Found by** a model tester, for the sink; `103c1311` has it too. The search for the same mistake found it in the source.
- **How it showed:** at 250 kB/s, a sink had committed 130 of 9,600 records after 360 s, and a source had read none of 4,000 after 198 s. Neither exited nor named the cause.
- **Cause:** a transaction of up to 32 MiB outlasted `transaction.timeout.ms`, and a fetch of up to 1 MiB per partition outlasted `request.timeout.ms`. Each was repeated at the same size.
- **Fix:** the sink shrinks its transactions, also within a batch, and stops at a single emit that cannot commit. Consumers get a longer timeout while a response is still arriving. See [the options and numbers](../slow-kafka-links.md).
- **Cost:** after any failed transaction, the next one is smaller. After a slow response, the process notices a silently dead connection later, until it restarts.
- **Tests:** `SlowKafkaLinkTest`.

**What remains.** A source repeats, with a warning, a single dead letter that cannot cross the link within `request.timeout.ms`: 1 MiB below 35 kB/s. That was found by reading, and has an expected failure.
Fragments after a timeout would also split the letters of an ordinary outage, and an empty record, as the sink uses to tell the two apart, would be visible without a transaction.

**The JDBC example** was only read. It has one batch per transaction, and its only timeout measures idle time, not the transaction's duration.
