# Repairing a Kafka transaction without markers (EDGE-F5)

## Problem

A restarting broker can complete a transaction with markers in only some partitions. An operator can abort it in the others, but cannot commit it. It then is
committed in some partitions of the topic, aborted in others, and its cursor may be either. Resuming before it repeats records, and resuming after it loses some.

## Options

The options were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| Search the topic for each `dockslip-emit` | The search has no lower bound, and the header does not name its sink: two outputs that share a topic have the same values |
| Ask the coordinator whether the transaction committed | `initTransactions` resets that state, so a sink that is killed after it can never learn it |
| Let the sink decide the open records, with a transaction of its own | It would have to write a record to each partition, and the promise is that it stops |
| Check the last transaction's records at every start | A `read_committed` fetch waits for other producers' transactions, and retention or compaction looks like an abort |
| **Store the offsets in the checkpoint, and check them only after a stop at missing markers** | chosen |

## Design

- The checkpoint is sent once the records are acknowledged, and has each partition's last offset and the previous positions. A transaction without a checkpoint was never committed.
- An abort hides the checkpoint, and compaction removes it. So the sink that finds open offsets first copies it into a repair record, outside a transaction. It does so only if an open
  offset is at or below that transaction's, since an older transaction's emits are acknowledged and gone.
- The next instance reads each last offset with `read_committed`, returns to the previous positions, and skips the emits whose keys belong to a committed partition. It checks each partition by
  itself, because a supervisor restarts the sink between the operator's aborts.
- The list of skipped emits stays in the checkpoints until the *previous* positions have passed it, so a repair can itself be repaired.
- A later checkpoint or its deletion overrides a repair record, so a paused instance's late copy does nothing.

## On real processes

A model tester removed markers from a stopped broker's logs under `dockslip kafka`. All 84,000 emits arrived once, at both transaction versions, where the earlier code wrote 7,156 twice.

## Cost and limits

Each transaction with emits has one more round trip, since its checkpoint follows its records. A record that retention has deleted before the repair is written again. A transaction that is aborted before
any sink has stopped at it is not repaired: Kafka has then dropped what it had acknowledged.
