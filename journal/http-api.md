# The HTTP API and observability

## Problem

Any node must serve any key over HTTP, at 50,000 single events or 150,000 batched events a second, without weakening exactly-once delivery and without adding to the cost of the Java client's path.

## One client per node, on the HTTP loop

The routes call a `DockslipClient` that shares one event loop with the HTTP connections. Routing, failover and the four outcomes are then the code that the simulator already runs, and a request changes threads only inside the engine. The price is a loopback hop even when the node leads the key, and one core for HTTP per node.

## Single events

`Idempotency-Key` is required. A key generated by the server would be lost with the response, which is the only case that needs it. The IETF draft has 400 for a missing key and 422 for a changed body, and we follow both. For a retry that overlaps the original it has 409; we wait and return the same outcome, since the key's serial order already makes that safe.

The client retries overload for a producer, but not here: an HTTP client gets 429 at once, and holds no memory on the node while it backs off.

## Batches

| option | why not |
| --- | --- |
| Positions from line numbers | A retry that drops a blank line or splits the file shifts every position, and loses or repeats events |
| Submit each line as it arrives | A bad line leaves half a batch applied. Lines are parsed as they arrive, but submitted together, which is why a batch has a size limit |
| Accept any increasing positions | If batch 2 overtakes batch 1, all of batch 1 is dropped as duplicates with status 200. A batch must follow the stored resume position instead |
| Keep producers open between requests | Saves the two commits that open a producer, but adds state that another node can fence. Not built, because the rate is met without it. It is the next step for latency |

So each request opens its producer, submits, and records the resume position: three commits more than the Java client needs, and the response waits for the batch's slowest call.

## Subscriptions

A consumer's state is one opaque cursor with an epoch and sequence per partition. Sessions on a node would have needed affinity and expiry.

## Measurements

Reference set-up, `skewed`, 1,000,000 keys; every run verified. The machine's other 16 cores and its disk were saturated by builds and tests, with a load average of 70 to 150, so these are single, noisy runs. The 10 s runs had 5 s of warm-up, and the 20 s runs 10 s.

| interface | offered | duration | events/s | commit p50 / p99, ms | CPU µs/event |
| --- | --- | --- | --- | --- | --- |
| `http`, under a profiler | 50,000 | 10 s | 50,031 | 9.5 / 62 | 122 |
| `http` | 50,000 | 20 s | 49,980 | 13 / 97 | 129 |
| `http`, under a profiler | max | 10 s | 112,615 | 284 / 5,141 | 69 |
| `http` | max | 20 s | 70,344 | 338 / 7,139 | 94 |
| `ndjson` | 150,000 | 10 s | 149,310 | 68 / 158 | 34 |
| `ndjson` | 150,000 | 20 s | 150,118 | 90 / 1,184 | 36 |
| `ndjson` | max | 10 s | 326,546 | 149 / 294 | 19 |
| `ndjson` | max | 20 s | 242,612 | 200 / 393 | 26 |

Batches hold the rate, but not a p99 of 100 ms. In the profile of single events, the workers had 1,723 samples and the HTTP loop 960. About 600 of the workers' were in the tree of ordered rows, where every idempotency key lands on all three replicas; a hashed table would be the next gain.

A client that waits for each answer can send a key about 100 events a second, and the hub key needs 1,667. The generator therefore pipelines a request behind an unanswered one of its key. That order is not guaranteed: on a saturated machine, a run had 7 of 2,000 keys with the right event count in the wrong order, although every response was 200. The probable cause is a change of leader, after which the node resends a refused event behind an accepted successor. The benchmark then fails verification; `--no-pipelining` follows the documented rule instead.

## What failed

- The first run lost connections. Netty's `HttpServerCodec` limits the pipeline depth by closing the connection. The separate decoder and encoder have no such limit, so the connection stops reading instead.
- Only request bodies were counted at first. A few bytes of pipelined reads can queue megabytes of responses, which now count too.
- Timing the log's sync executor would have mixed writes with fsyncs, because they are separate tasks. The disk reports each fsync instead.

## Observability off the event path

- A leader counts records in plain fields, and adds them to the node's counters once per committed entry. Latency is recorded once per request, and gauges are sampled twice a second, so a scrape takes no engine lock.
- Setting SLF4J's MDC would cost several map operations per event. The watchdog already stores each thread's current run, so the logger reads that when a line is written. That needs a provider of our own.
- Trace context is stored as text behind a one-byte flag. We create no spans: a span id would have to be replay-stable, and nothing would export it. Timers carry no context, because each would store it for hours.
