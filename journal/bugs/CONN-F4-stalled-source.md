# CONN-F4, and the rest of SOURCE-F3: a stalled Kafka source counted as caught up

**Found by** a model tester, on real nodes. 20 of 20 timers fired with complete inputs while their cancellations had been readable for 6 to 8 s. The source's thread was
copying dead letters, or waiting for a hung coordinator. An unreachable leader had the same effect ([SOURCE-F3](SOURCE-F3.md)).

**Cause.** "Caught up" had no time. It stayed in effect while the client's loop kept answering.

**Fix.** `SourceWatermark` asks the topic's leaders for their end offsets every 100 ms, on a thread of its own. Once the source has submitted up to them, it passes the
request's time to `Producer.advanceSourceWatermark`. The client answers a query only when that time has passed the query's arrival, or is 1 s old. In the second case
the answer carries that time as the watermark, until 3 s after the source has recovered.

**Cost.** All timers of a cluster with a Kafka source wait for the next request, so up to 100 ms plus a request and a poll. They wait for up to 1 s when a stall begins. Each source sends ten
requests per second to each of its leaders.

**Limit.** A record gets its submit time when it is polled. One that is written before a due time and polled less than 1 s later runs after a complete firing.

**Tests.** `SourceLagTest` (kafka) pauses the broker. `StagedInputTest.sourceThatStallsBeforeADueTimeLeavesItsFiringsIncomplete` covers a stall just before the due time.
