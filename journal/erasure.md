# Erasure

## Problem

After `deleteKey`, a phone number stayed in dead letters, and in log segments until their space was needed. Reading the code found more copies:
recycled log files, dead rows and compression dictionaries of row segments, RocksDB's lower levels, its manifest and its info log, kept emits, stored replies, backlog samples, and the archive.

The options below were compared by reasoning. Only the chosen ones were built, apart from those marked *first version*, which never reached main.

## Removing the bytes

| option | verdict |
| --- | --- |
| A cipher key per key | Entries compress many keys together, and the store of cipher keys has the same problem |
| Rewrite the log without the key | Replicas would hold different bytes at one index, and patches depend on their predecessors |
| Purge when an erasure is applied | Misses a node that has lost the partition, or that skips the entry through a snapshot. With daily erasures it runs all the time anyway |
| **Each node purges periodically** | Needs no coordination, and covers `deleteKey`, expiry and overwritten values. It limits the journal's age, so it is off by default |

A cycle marks the log, and deletes up to that mark a quarter of the deadline later. Deleting at once would force a snapshot on every follower that is a few entries behind.
The log releases an entry only after a checkpoint and the archive have it, so an empty log before the mark proves that the stored rows have the erasure. Rewriting them comes next.

- **Recycled log files** keep old bytes beyond their end. Tracking which file held what must survive restarts; never recycling needs no state, and costs a second write.
- **Relocated entries** lie after the mark. The mark has each partition's last index, which finds them. Turning relocation off would let one stuck partition fill the disk.
- **A move** copies old entries to a node whose mark is later, and so could keep them for ever. The first version limited their age; now a move copies none.
- **RocksDB's manifest** has the first and last key of every table file that it has ever listed. The Java API cannot roll it, so a purge commits empty checkpoints until RocksDB does.

## Removing the rows

- **The leader drives the erasure,** unlike a purge of an inbox, because a restore must be able to request one by writing a row. Its progress is only in memory, so a failover repeats it.
- **The key is paused meanwhile,** which reuses every existing rule about timers, inputs and call results. No path of an event checks for an erasure.
- **Kept emits become placeholders.** Delivering them first would keep the promise about emits, but an output without a subscription keeps them forever. Removing them would shift the sequences of stored cursors.
- **Idempotency rows move to a digest.** Deleting them would apply a resent event again, with its payment hold. Keeping them would keep the name.
- **An outcome row with a reply also stores its key type's hash.** With only the key's hash, erasing `driver/7` would have dropped the replies of `shipment/7`.

## Splits and restores

How and when a restore repeats an erasure was later [redesigned](repeated-erasures.md).

A parent keeps the earlier emits of a moved key. In the first version, a child asked its ancestors to erase them. That made an erasure a channel between partitions, so
a restore's cut had to include both ends, and the simulator found the case that we had missed within 60 runs.

Now the client sends the same request to the key's partition and to each ancestor. Each one records its own erasure in the archive, and a restore repeats, per partition, those after that partition's cut.
No rule relates two partitions. The price is that an abandoned command may miss an ancestor; it has then not succeeded.

Comparing times instead of log indexes was wrong on paper: an ancestor can finish after the owner's last entry, and a restore at the latest point would then erase a key that was created again.

Review found that a restore rewinds the producers, whose resent inputs created the key again.

| option | verdict |
| --- | --- |
| `restore` names the keys, and the operator erases them once more | The first behaviour. The data was readable meanwhile, and its calls were made again |
| Store each producer's position with the erasure, and drop up to it | Writes every producer per erasure, misses idempotency keys, and drops new events of a source that reuses the lost positions |
| Keep the key paused until the resend has ended | Nobody knows when it has, and later inputs would be deleted too |
| **The restore reads the key's inputs from the lost log, and stores a digest of each** | Exact, and costs an erasure nothing. A restore with later erasures reads the log up to the last one |

A message that another key's handler sends when it runs again cannot be recognized. It has a new position and can have a new payload, and an equal payload
can as well be a new message. It is delivered, since dropping it could lose an input, and its content is the sender's data, which was not erased.

**"No rule relates two partitions" was wrong across timelines.** After a restore to a time before a split, the parent erases the key. A second restore, back to the first
timeline, then read only the child's erasures, and the key returned. A partition now also repeats its ancestors' erasures of later timelines.

A partition's last archived segment never expires, so the leader writes one more entry some time after an erasure.

## Checks

`fleet` with 100,000 keys, 2,000 events/s and a deadline of 40 s verified every answer while the nodes purged. Two erasures of absent keys took 0.2 and 0.4 s there.
The cost of a purge with millions of keys is not measured. `LogCrashTest` crashes the log during its purges, and `PurgeCrashTest` kills a process that purges its rows. Neither found a bug.

`ErasureTest` also found an older bug: `restore --time` took an idle partition's empty segment for the one with the same last index, and reported a missing segment.
