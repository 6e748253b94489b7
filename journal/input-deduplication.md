# Input deduplication

## Problem

Producers resend after every failover. At 150,000 events/s, remembering ids costs 13 billion ids a
day. A single position per producer is cheap, but keys finish out of order: one waits 20 ms for a
call, another is paused for a day.

## Options

| option | memory | problem |
| --- | --- | --- |
| Event ids with a time window | 207 GB a day | cost, and a duplicate after the window |
| A floor plus the set of finished positions above it | grows while any key is blocked | a paused key holds the floor, and in the end stops its producer |
| One position, advanced only by a log entry that holds the input | one row per producer and partition | a blocked key needs a durable inbox |

We chose the third. The leader takes a producer's inputs strictly in order, and each one ends up in
a record, in its key's open invocation or in its key's inbox before the next is looked at. Even a
handler that hangs fits this: its run is detached, and its input becomes the open invocation.

## Details that took thought

- **Gaps.** A partition sees only some of a producer's positions, so it cannot expect the next
  number. Each batch names the previous position sent to that partition.
- **The outcome of a duplicate.** A position says that an input is durable, not whether it is
  processed or what it replied. An outcome row exists only for the exceptions: still waiting,
  replied, or failed. No row means processed, so the common case writes nothing. Rows are deleted
  when the producer reports that it has settled the position. Rows of waiting inputs are exempt,
  or a restarted producer would be told that an input in an inbox had been processed.
- **Opening a producer queues behind its batches.** Otherwise the position that it returns could be
  overtaken by a half-admitted batch of the epoch that it fences.
- **Expiry.** Forgetting a named producer turns its next restart into a replay of its whole source.
  So named producers are never forgotten; each is one small row. Anonymous ones expire
  after a day. That needs no tombstone: a partition refuses the batches of a producer that it does
  not know, and the client opens one again only while it has no unanswered input there.
- **Messages between keys** use the same mechanism, with the source partition as the producer and
  the outbox's sequence numbers as positions. They need no epoch, since even a stale leader sends
  only committed messages. The answer names the accepted position. An answer that only said "your
  batch is in" could be matched to a longer batch sent by the next leader on the same node, and
  messages would be lost.
