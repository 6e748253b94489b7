# Erasure and expiry

The code that this entry describes is not on main.

## Problem

After `deleteKey`, a phone number stayed in dead letters, and in log segments until their space was needed. Reading the code found more places:
recycled log files, dead rows and compression dictionaries of row segments, RocksDB's lower levels, kept emits, and the replies of idempotency keys.

## Removing the bytes

Only the last option was built.

| option | verdict |
| --- | --- |
| A cipher key per key | Entries compress many keys together, and the store of cipher keys has the same problem |
| Rewrite the log without the key | Replicas would hold different bytes at one index, and patches depend on their predecessors |
| Purge when an erasure is applied | Misses a node that has lost the partition, or that skips the entry through a snapshot. With daily erasures it runs all the time anyway |
| **Each node purges periodically** | Needs no coordination, and covers `deleteKey`, expiry and overwritten values. It limits the journal's age |

One cycle marks the log and asks for checkpoints. The next rewrites segments and tables, and expires the log up to that mark. So neither waits for
the other, and a quarter of the deadline is left for the work. Another quarter is the age that an entry may have when a move copies it. Expiring a log segment was not enough: its file was recycled, and kept its old bytes beyond the new end.

## Decisions

- **The leader drives the erasure,** unlike a purge, because a restore must be able to request one by writing a row.
- **A child asks its ancestors** to erase the key's earlier emits, before it finishes. At first the client did that, which an abandoned
  command and a restore both skipped. The ancestor keeps no state: each message names a page, and its answer names the next.
- **Kept emits become placeholders.** Delivering them first would keep the promise about emits, but an output without a subscription keeps them
  forever. Removing them would shift the sequences of stored cursors.
- **Idempotency rows move to a hash.** Deleting them would apply a resent event again, with its payment hold. Keeping them would keep the name.
- **The command's id names no key,** so a delayed attempt cannot erase a new key of that name, and nothing of the old one remains.

## An erasure is a channel

A child and its ancestors erase in their own logs, so a restore could have either part without the other.

| option | verdict |
| --- | --- |
| A restore repeats the ancestors' part of every erasure in the ledger | Emits have no time, so it would erase those of a key that was created again before its split |
| Compare the partitions' times | Two entries can share a millisecond |
| **Each side stores the other's log index, and the cut requires it** | Chosen: one row per pair of partitions |

We first stored only the ancestor's index in the child. The simulator found the reverse case within 60 runs.

## Expiry

A scan for old keys needs a time in each row, reads every key again and again, and would not work in the test kit. A reserved timer costs
a few bytes per record, since postponing one touches no index, and it inherits the order with inputs, failover and splits. A scan is needed only
when a deployment changes the timeout. It starts an invocation per key, because the journal undoes patches and would be wrong after a change outside a record.

As a timer, the expiry also waited for a paused key, and then fired first: repairing a key deleted its state. A firing that the key has delayed
now restarts the timeout. The leader sees that from the key's hint, and says so in the trigger, so that a replay decides the same.
