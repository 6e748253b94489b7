# Emit sequences and cursors across restores

## Problem

`(partition, sequence)` is the documented identity of an emit, and the Kafka header `dockslip-emit`. A restore reused it, so a consumer without a cursor store skipped new emits.
A consumer with a store noticed lost emits only on partitions that still existed. The options below were compared by reasoning, and only the chosen ones were built.

## The identity

| option | verdict |
| --- | --- |
| Add the history id to `Emitted` and the header | Every existing consumer stays wrong until it is rewritten |
| Fail each consumer without a store after a restore | The cluster cannot know what it has read, so this also stops those that are exact |
| Skip the stored sequences | Blocks, trimming, lags, holds and dead letters' versions all count on consecutive numbers. Clients count emits too, so a gap needs a new message, which earlier clients cannot read |
| **Keep the stored positions, and put an offset into the history id** | No row or message changes its layout. Each page already has one history id, and all earlier ids are odd |

The offset makes the first new sequence about `recoveryId * 2^21`, like invocation ids. A first idea, adding that constant to the position, can go backward when a second restore returns to a much earlier cut.
The first leader after the recovery stores the id in the stream's row even if it appends nothing, and later leaders keep its offset. An output without emits also takes the current range, since a child can reuse the id of an undone one.

Cursors show sequences too, because users may build one from an emit. The client converts at the protocol's edge, and also accepts the position that an earlier client has stored. Only a peek without a history id is converted by the leader. The client marks it, because an earlier client sends a position there.

An id with an offset has 31 random bits instead of 62. Two ids are compared only at one position of one range.

**A mistake.** HTTP cursors store positions, so that a node of the previous release reads them. The first version also decoded them as positions. A new check of claims compared that with a sequence, and would have refused exact cursors. `CursorTokenTest` now has the round trip.

## Undone splits

| option | verdict |
| --- | --- |
| A method of `CursorStore` that lists its partitions | The documented store is a lambda, so existing programs would stay unprotected |
| Store the undone ids in the restored rows | A recovery does not know them, nor does a restore whose archive lacks the child |
| A placeholder emit in the parent at the cutover, which every reader of the child has passed | Needs no client, but each split leaves a gap, and consumers fail that have read nothing of the child |
| **Claim the missing ids in the store** | Works with every existing store. It leaves rows at sequence 0 |

Children get consecutive ids, and each partition has at most one pending child. So the check goes on for as many ids as there are partitions, and at least 16, after the last one that was claimed.
It repeats that from the id that a split gets after a recovery has left out a partition.
It claims with epoch 0, which fences nobody. Only for an id that was claimed before, and that the parents do not know either, it claims with the timeline's first epoch to read the sequence.

A store that keeps no cursor for a partition without emits, like a Kafka sink's, can hide a child behind more than that many undone children without emits.
