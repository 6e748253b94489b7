# Search attributes

## Problem

An operator could not ask which shipments are overdue or belong to a carrier. A read model from emits lacks the keys whose emits were
acknowledged before it subscribed, and cannot be rebuilt.

## Where a key stores them

| option | verdict |
| --- | --- |
| A function from state to attributes, which the runtime calls | Decodes the state after every event, and a deployment that changes it makes the index wrong |
| A section of the main row | Needs its own patches, journal entries, replay comparison, rollback and export |
| One value with all attributes | Setting one parses and rewrites all, even if it is unchanged |
| **One value per attribute, under a name that no state can have** | Chosen. Everything that handles values handles attributes. An unchanged one costs a comparison of bytes |

The stored value is a JSON string or number, so the index can be maintained without the declaration: by a node with another version of the
application, or when a removed key type is purged. A time is a string of fixed width, with all nine fractional digits, so that a bound needs no rounding.

An invocation that changes an attribute, or deletes its key, sets one flag. Only then is the stored row decoded again to find the old index rows.

## The order

An index is per partition, because a global one would need a transaction across partitions. Its rows are in the table of the
[listing](key-listing.md), after the attribute's value. The client merges the partitions' pages by position, and asks each for twice its share, so a first page takes one round trip.

Reading one partition after another would need no merge, but a round trip and a commit per partition, and a cursor that lists hash ranges after a split.

A history check found a repeated key during a split. The parent's page ended at a row that had moved, whose position tied with the child's entry and then became the cursor.
On a tie, the range without entries is now read first. Our own seeds had missed it, because their parents deleted the moved rows within milliseconds.

There is no planner and no composite index: the first attribute is scanned, and the others are checked in the main rows.
