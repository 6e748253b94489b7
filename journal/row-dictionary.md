# The row dictionary

## Problem

A shipment's main row had 470 bytes. The schema of its packed value was 125 of them, and the names of its timers and values another 130.
Four million such rows do not fit a node's cache, and each event moved those bytes from memory on three replicas.

| option | verdict |
| --- | --- |
| Compress rows in the cache, against a template | Not built. Invisible to the engine, but three replicas would decompress and compress at every event |
| Front-code the names within a row | Not built. It needs no table, but leaves the schema, and about 350 bytes (estimate) |
| Store a hash of the schema | The command line and a changed class need the schema itself |
| Number the names in the application | Timer names are arbitrary strings, and versions of an application differ |
| **A table per partition, which only grows** | Chosen. It is ordinary rows, so the log, snapshots and backups carry it; a split copies it |

## Design

- **The leader adds what its handlers write in full.** A name needs eight keys, so that a name with an id in it neither fills the table nor outlives
  its key. A schema holds no data, and is added at once. Each kind has its own limit, and a full table only leaves new names in the rows.
- **A run uses an immutable snapshot,** so a detached handler needs no lock.
- **Only the stored form has references.** A journal read undoes deltas on that form, and then expands it, so replay and clients need no table.
- **The inline limits count expanded sizes.** Otherwise a replay would move other timers out of the row.
- **A field keeps its bytes until it is set,** and a row of format 3 keeps all of them until its data changes. A save outside a record, such as that
  of an inbox item, would otherwise change bytes that no journal read undoes.

Larger values and map entries keep their schema, so `RowCompressor` stays, for the segments. [The leader's path](leader-path.md) has the figures.

**A trap.** `WrittenState` recognized a value that its run had written by the identity of its array. The row now returns copies, and two tests of format 1's order failed.
