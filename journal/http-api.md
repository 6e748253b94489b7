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
| Open the producer for every request | The first design. A batch then took two commits to open, one to submit, two and 20 ms for its slowest call, and one to store the resume position. An event also waits for the previous batch, so it pays up to twice that |

A node now keeps the producer, and a batch that follows the previous one exactly joins it, even before that one is answered. Keeping it only between batches was not enough (p50 86 to 70 ms, single runs on a busy machine): the wait for the previous batch remained. This is only a cache: if another node has fenced the producer meanwhile, the batch is submitted again through a new one. The resume position is still stored before the response, because the next batch may go elsewhere.

Overlapping batches took p50 to 34 ms, but p99 stayed at 156 and 230 ms in two runs of 60 s. Per-thread CPU time showed why: about every 35 s, all partitions of all nodes wrote their checkpoints at once, on 4 to 4.5 of the 8 cores. A batch waits for every partition, so it shows such a stall more than single events do. With checkpoints taken in turn, five runs on the busy machine had a p99 of 108, 147, 85, 347 and 100 ms. We guessed that more producers would isolate the keys that queue behind calls; one run with twelve met a stall of the whole cluster (478 ms), and showed nothing.

## Subscriptions

A consumer's state is one opaque cursor with an epoch and sequence per partition. Sessions on a node would have needed affinity and expiry.

## Measurements

These are of the first design, on an EPYC of family 25. Reference set-up, `skewed`, 1,000,000 keys; every run verified. The machine's other 16 cores and its disk were saturated by builds and tests, with a load average of 70 to 150, so these are single, noisy runs. The 10 s runs had 5 s of warm-up, and the 20 s runs 10 s.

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

## The order of pipelined events

A client that waits for each answer can send a key a few hundred events a second, and the hub key needs 1,667. At first, all requests of a connection ran concurrently, which RFC 9112 allows only for safe methods. On a saturated machine, a run had 7 of 2,000 keys with the right event count in the wrong order, although every response was 200. Nothing tied two requests together, so a node could refuse one as a follower and accept the next as the leader.

| option | |
| --- | --- |
| Run a connection's requests one at a time | One commit per event and connection. Even so, a 429 lets the next event overtake the retry |
| Send a key's waiting events as one batch after each answer | Keeps the rate, but not the order after a refusal or a lost connection |
| Producer positions on single events | An epoch to open on every partition, and one node per producer |
| The event names its predecessor's idempotency key | chosen |

The partition already has a row for each idempotency key, so the check is one read, needs no new state, and holds on any node and after any failure. Requests that name no predecessor now wait for the earlier ones that they conflict with.

## What failed

- The first run lost connections. Netty's `HttpServerCodec` limits the pipeline depth by closing the connection. The separate decoder and encoder have no such limit, so the connection stops reading instead.
- Only request bodies were counted at first. A few bytes of pipelined reads can queue megabytes of responses, which now count too.
- Timing the log's sync executor would have mixed writes with fsyncs, because they are separate tasks. The disk reports each fsync instead.

## Observability off the event path

- A leader counts records in plain fields, and adds them to the node's counters once per committed entry. Latency is recorded once per request, and gauges are sampled twice a second, so a scrape takes no engine lock.
- Setting SLF4J's MDC would cost several map operations per event. The watchdog already stores each thread's current run, so the logger reads that when a line is written. That needs a provider of our own.
- Trace context is stored as text behind a one-byte flag. We create no spans: a span id would have to be replay-stable, and nothing would export it. Timers carry no context, because each would store it for hours.

## Batches without positions

A stateless gateway has no ordered source, and a trial user who reused a position lost an event. A line may now carry an idempotency key.

| option | |
| --- | --- |
| Idempotency keys inside the producer protocol | A second deduplication in the hot path, and in splits and restores |
| **Each line is a single event, 1,024 at a time** | Nothing new is stored, and a line deduplicates against a single request. It costs a frame and a stored key per line; the rate was not measured |

Sending a key's lines one after the other would give a hub one event per commit. Each line first named its predecessor instead, which the partition already checked.
That was wrong: in `A, D, C`, where another request has stored `D`, a refusal of `A` did not stop `C`.

| fix | |
| --- | --- |
| Ask first which lines are stored | Twice the requests, and a concurrent batch can store `D` in between |
| The leader remembers each batch's last admitted line | Constant cost, but state that needs a bound, and an API of chain ids |
| **A line names all unanswered earlier lines of its key, up to 64** | Stateless, so it holds across failovers. A key advances by 65 lines per commit instead of 1,024, at up to 64 reads per line. Keys with one line pay nothing |

The first version answered 429 at the first refusal. On a loaded machine, a batch's own 1,024 requests were enough to cause one. Refused lines are now repeated
in passes with a quarter as many in flight. A limit of 10 s from the start still gave a slow partition a 429, so it now counts from the last stored line.
