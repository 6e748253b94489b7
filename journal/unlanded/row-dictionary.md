# The row dictionary

The code that this entry describes is not on main.

## Problem

By its layout, a shipment's main row had about 490 bytes. The schema of its packed value was 125 of them, and the
names of its timers and values another 130. Four million such rows did not fit [the cache](row-cache.md), and each
event moved those bytes from memory on three replicas.

| option | verdict |
| --- | --- |
| Compress rows in the cache, against a template | Not built. Invisible to the engine, but three replicas would decompress and compress at every event |
| Store a hash of the schema | The command line and a changed class need the schema itself |
| Number the names in the application | Timer names are arbitrary strings, and versions of an application differ |
| **A table per partition, which only grows** | Chosen. It is ordinary rows, so the log, snapshots and backups carry it; a split copies it |

## Design

- **The leader learns entries from a sample of the rows that it saves.** A name needs eight keys, so that a name
  with an id in it neither fills the table nor outlives its key. A full table only makes new names literal again.
- **Only the stored form has references.** A journal read expands them, so replay and clients need no table.
- **The inline limits count expanded sizes.** Otherwise a replay would move other timers out of the row.
- **A field keeps its bytes until it is set.** The first draft encoded value names with the newest table at every
  save. A save outside a record, such as that of an inbox item, would then have changed bytes that no journal
  read undoes. We found that by reading; `KeyDataTest` now checks it.

Larger values and map entries keep their schema, so `RowCompressor` stays, for the segments.

Reads in advance fell from 2.6 to 1.6 µs per event, checkpoints from 2.1 to 1.0, and disk writes from 1,500 to 1,140
bytes. Those are [single runs](row-cache.md#results), and the second also had the JVM's default inlining.
