# Invocation records: logical or physical

## Problem

Three replicas have to turn each invocation into stored state, within a budget of about 15 µs of
CPU per event for all three together. A partition has many kinds of state: values, maps, timers and
their index, inboxes, intents, producer positions, emits, outboxes and cursors. Each has to survive
failover, truncation of the log and a snapshot.

## Options

| option | followers do | cost |
| --- | --- | --- |
| Logical records ("set timer X", "emit Y") | read the key, interpret the record, maintain their own indexes | a read per event per replica (5 to 8 µs when it reaches RocksDB), and every rule exists twice: speculatively on the leader and again at apply |
| Physical records (row puts and deletes), with a description for the journal | blind writes | the key's main row is in every record, so records are larger |

We chose physical records. Everything is a row, so a snapshot is a dump of rows, and applying an
entry is one loop of 20 lines (`EntryFormat.apply`). Followers need no application code. All logic
lives in the leader, once.

## Consequences

- **One row per typical event.** The key's status, its values up to 2 KiB and its first 16 timers
  share a main row. A row per value and timer would have meant three hash-table writes per event
  and three RocksDB writes per checkpointed key. Larger values, map entries and further timers have
  rows of their own, so an invocation pays only for what it touches.
- **Speculation needs no undo log.** The leader writes into the same cache that followers apply to.
  If a later term overwrites one of its entries, it drops the cache and replays from its checkpoint,
  which is the restart path. An undo log would make that rare case faster, at a cost on every write
  and with a second recovery path to get right. A leadership transfer overwrites nothing and keeps
  the cache.
- **Emits are rows, not pointers into the log.** The starting design read them from the shared WAL
  and copied live ones out of old segments. A block of emits per entry, stored as one row, is simpler:
  acknowledged blocks are deleted before they reach RocksDB, and the blocks of a lagging
  subscription are checkpointed and moved like any other row. Nothing but uncheckpointed entries
  pins the WAL. The bytes are still logged once per replica. Outboxes are the same class.
- **Reads use the same gate as everything else.** A read takes its answer from the speculative rows,
  and the answer waits for the next entry to commit. That is linearizable without leases or a
  read-index protocol. It costs one fsync per batch of reads.
- **The journal chain points at a lower bound.** A record names the log index of its key's previous
  record, but the leader writes it before Raft has assigned an index, and a membership entry can
  slip in between. Reserving indexes would have coupled the engine to Raft. The pointer is the
  predicted index instead, and a reader scans forward in the rare case that it is too low.
