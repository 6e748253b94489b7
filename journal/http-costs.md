# The cost of HTTP events and NDJSON lines

## Problem

One HTTP request per event reached 68,000 events/s, and NDJSON had been [slower than an earlier release](other-workloads.md). We profiled both, and `--send`, at saturation
with three nodes on four cores of **a busy machine**. Each figure is from one verified run, and the JIT compiler still took 7 to 16% of the CPU time.

| interface | µs per event | where it differs from the Java client |
| --- | --- | --- |
| NDJSON | 29 | Parsing lines 4.9%, and the [checksum of the JSON value](position-content.md) 4.6% |
| `--send` | 36 | A second invocation per event. Reading and sending the outbox took 1.3%, so nothing was changed for it |
| HTTP, 2,000 in flight | about 110 | The HTTP loop 32 µs; idempotency keys in the ordered rows about 13% |
| HTTP, 40,000 in flight | 128 | The same, and garbage collection 20% |

A waiting request survives young collections, and kept its parsed headers and parameters. The pauses then made G1 shrink the young generation to 64 MB.
An idempotency key's row starts with a table, a day, a key type and the start of a key. That exceeds the 16 bytes that `PageDirectory` compares in place, so every probe read a separate array.

## Changes

Cells are shares of the CPU time before the change. The later profile is scaled so that unchanged code (LZ4, and for HTTP also Netty's decoder and the search within a page) has the same share.

| HTTP, 40,000 in flight | before | after |
| --- | --- | --- |
| A waiting event drops its head. Garbage collection, which also varies between runs | 19.7% | 12.1% |
| A directory node compares the bytes after its bounds' common start | 4.2% | 1.8% |
| No regular expression, stream or decoder for the usual host, coding and path | 2.2% | 1.3% |
| The body's syntax is checked by the thread's parser | 1.8% | 1.4% |
| Pipelined writes compare two strings instead of two lists | 0.8% | 0.3% |
| A constant body and ASCII constants in the usual response | 2.3% | 1.7% |

The runs took 128 and 98 µs per event, with the changes to [the leader's path](plain-properties.md). These rows explain about half of that difference; the rest may be the host.

| NDJSON | before | after |
| --- | --- | --- |
| A line is copied once, and parsed by the thread's parser | 4.9% | 3.5% |
| The leader's event JSON and delta | 5.7% | 3.3% |

That about equals the checksum's cost. The totals, 29 and 31 µs, show only the noise.

The thread's parser reports no errors. A document that it does not accept is parsed again by a new one, so each message still has one source.

One run each of `--send` and `--distribution hub`, while the compiler was still warming up, took 64 and 15 µs per event, against 85 and 24 before.
Those builds also differ in their commit rounds and their storage, so that shows only that neither became slower.

## What stands in the way

- An NDJSON event is tokenized three times: to find its end, for its checksum and for the handler. Computing the checksum on the HTTP node would save one pass, about 2%, and need a new field in the protocol.
  A checksum of the bytes would refuse a retry that was formatted differently.
- A single event still has dozens of live objects while it waits, and a search of the ordered rows on all three replicas. Idempotency keys are only read singly and deleted by day,
  so a hash table that is sorted at a checkpoint would serve them. It was not built.
- The HTTP loop is one thread per node, so its cost per event bounds a node's rate whatever its cores.
