# Slow links to Kafka (CONN6-F3)

## Problem

Kafka's timeouts bound a whole transaction or response, however steadily it advances. A connector that repeats the same transfer [never ends it](bugs/CONN6-F3-slow-kafka-link.md).

## Options

The options were reasoned, and only the chosen ones were built.

| sink | why not |
| --- | --- |
| A smaller fixed size, or a longer fixed timeout | Either only moves the threshold. A long timeout also lets a dead sink block `read_committed` consumers |
| Fewer batches after a failure | One batch of 512 KiB still fails below 17 kB/s |
| Start small, and grow | Every start on a fast link pays for it |
| **No limit until a failure, then a quarter of the failed size, down to one emit** | chosen. A success raises the limit to what its rate moves in a quarter of the shortest timeout |

A transaction may end within a batch, since a batch's history id is valid at each of its emits. Its checkpoint has that position and the previous one, so
the outcome of an unanswered commit and the [repair](unfinished-transactions.md) work as before. A batch is acknowledged only once all of it is committed.

A single emit that times out may be too large, or its partition may be down, which must not stop the sink. So from the second timeout on, the sink writes and aborts
an empty record there. It stops after the third only if those succeed.

| source | why not |
| --- | --- |
| A smaller `fetch.max.bytes` after a timeout | A broker returns at least one whole record batch, and the client does not report the timeout |
| No request timeout | A silently dead connection would never be replaced |
| **Four times the timeout once a response has been arriving for half of it** | chosen. The client's metrics show, for each broker, bytes that arrive without a complete response |

The check is in every consumer, so it also covers the reads of the cursor topic and the comparisons of a source's log.

## On real processes

One broker behind a proxy of 250 kB/s, default settings, one run each on a loaded machine:

| backlog | the link needs | before | after |
| --- | --- | --- | --- |
| sink: 9,600 emits of 4 kB in 48 partitions | 157 s | 130 after 360 s | all within 262 s, with one failed transaction |
| source: 4,000 records of 4 kB in 16 partitions | 66 s | none after 198 s | all within 96 s, with one discarded response |

At 30 kB/s, with timeouts of 3 to 6 s that no whole batch meets, 600 of 600 emits arrived once each. An emit of 400 kB stopped the sink after 83 s, with its cause.

Without the proxy, a sink copied a backlog of 300,000 small emits in 3.6, 4.5 and 3.4 s before the change, and in 3.4, 2.5 and 3.4 s after it, in alternating runs on that machine.
