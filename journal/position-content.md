# Positions are compared with their content (N3)

## Problem

A position alone identified a duplicate. Another event under a used position was answered `ACCEPTED`, or
with status 200, and dropped. It takes only a reused producer name, or a counter that starts again at 1.
Up to the resume position the client did not even ask the partition.

## Options

| option | why not |
| --- | --- |
| Answer every resend with `POSITION_USED` | A correct resend after a crash loses its replies, and nobody can tell it from a mistake |
| One running checksum per producer, as `dockslip submit` has | It verifies only a resend that starts at a known checksum and reaches the stored one. A partial resend does neither, and outcomes would wait for the end of a resend that may not fit the buffer |
| One checksum per batch | A resend may have other batch boundaries |
| A checksum per input, for ever | 5 bytes per event: 432 GB a day at 1,000,000 events/s |
| **A checksum per input, in bounded ranges** | chosen |

The options were reasoned, and only the last was built.

## Design

- A partition writes one row per batch and log entry, with 5 bytes for most inputs. Anonymous producers and
  outboxes write none, since no other instance repeats their positions.
- Rows are grouped into ranges of 512 KiB, so that one prefix deletion drops a range, without a scan.
- The first range stays. Otherwise a short new source under the name of a long old one would meet only
  positions without a checksum, and never a conflict.
- The other event may hash to another partition than the first did. So a partition treats every settled position
  as used, and a position without an entry in a kept range as a conflict. Above the settled position, a
  partition that has not reached the position would apply the event, so [the client asks the others](positions-across-partitions.md).
- A conflict does not fail the producer. An event that holds the current time differs at each resend, and its
  producer could never pass the inputs between its resume position and its highest one.
- `POSITION_USED` does not fail a flush, because a correct resend of a long source has that status too.
- The HTTP API promises that a retry may be reformatted, so its producers have JSON hashed by value. That parses
  each event once more, and is therefore not the default in Java, where a codec encodes equal events equally.
  A comparison tries both hashes, so an event can be resent through the other interface.
- An HTTP batch compares its lines up to the resume position before it submits any other.

`dockslip submit` already had a running checksum in its positions, and an `Idempotency-Key` with another
body was already refused with 422. Neither changed.

## Cost

`CostBudgetTest` has 20,000 events of a named producer in batches of a few, which is the worst case. In its `state` workload,
row writes rose from 64,275 to 80,160, log bytes by 3% and peer bytes by 8%; fsyncs and latency stayed within 1%. The row is
per batch, so a batch of hundreds adds little more than 5 bytes per event. Keeping the latest checksums in the producer's row
would save rows, but log them again in every entry. Throughput was not measured.

Hashing JSON by value took 5% of the nodes' CPU time under NDJSON batches, more than the handler's own decoding. With the codecs' reused parser,
cached hashes of names, and no `BigDecimal` for short numbers, a ping of 187 bytes takes 667 ns instead of 964 (one thread, alternating, on a busy machine).
The values are unchanged. The rest is mostly Jackson's tokenizer.

## What cannot be done

No bounded state verifies every partial resend: if n inputs leave fewer than n bits, two histories that differ
in one input share a state, and a resend of that input alone is correct for one of them. The answer is then
`POSITION_USED`, which does not claim that the event is durable.

## Tests

`ReusedPositionTest`, `InputChecksumTest`, `JsonValueHashTest`, and three tests of `HttpApiTest`.
