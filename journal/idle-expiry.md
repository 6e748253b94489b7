# Expiry of idle keys

## Problem

A key that no handler deletes stays for good, even without state. So did the `dead-letters` emits behind one old letter.

## Finding idle keys

| option | verdict |
| --- | --- |
| A time in each main row, and a scan | Reads every key again and again, and does not work in the test kit |
| An index by last use | Two ordered rows per event |
| **A reserved timer that each record postpones** | Chosen. Postponing touches no index, and it inherits the order with inputs, failover, splits and restores |

The firing is an invocation with a record, because the journal undoes patches and would be wrong after a change outside one. It runs no handler.

A first version decided in the handler's context, so the trigger had to carry the decision for replays. It also deleted a key that an operator had just repaired,
since the timer fired before the waiting inputs. Now the leader decides when it writes the record, and any waiting input keeps the key. A deleted key has no journal, so a replay only sees firings that did nothing.

Review found a loss in the first landed version: it ignored the firing's input watermark, so a lagging source's events ran on wiped keys. Handlers guard their own timers, but no handler runs here.
A key now expires only once the watermark has passed its deadline. Comparing with the due time of each retry instead would keep keys for ever behind a source that always lags a little.

The timer's payload gives the time of the key's last use. Without it, raising the timeout would not save the keys that are already idle.
A new timeout needs no scan of its own, because a broadcast does that job.

## Dead letters' emits

A stream is trimmed from its start. Rewriting a letter's block when it is discarded would put one block per letter into a log entry: 128 MiB for a page of `discard-all`.
A sweep, at most once a minute, replaces the obsolete emits by the placeholders of [erasure](erasure.md) instead. About 40 bytes per block stay until the old letter goes.

## Not built: expiry of named producers

Each partition would forget a name at its own time. The partition that allocates its epochs could then start again at 1 while others still fence that epoch, and a source
that returns would resend from position 0 and be applied twice. It needs an explicit deletion that visits all partitions in order.
