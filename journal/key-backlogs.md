# One key's backlog

## Problem

A paused key blocked its producer for all keys after two minutes at 5,000 events/s. Its inbox, or a key that sent
itself two messages per message, filled the partition's quota, and the refusal blamed a subscription.

## The producer's buffer

Accepted inputs kept 160 bytes each until their outcome or the 5-minute timeout. Now, above half of the buffer,
the oldest of those that have waited 5 s complete as `ACCEPTED`. Without the age condition, a bulk load of
handlers that call would lose its replies and its backpressure. A limit per key would not cover a thousand paused keys.

On three real nodes, 5,000 events/s went to a paused key for 330 s. No 50 submissions took over 36 ms, the slowest of 33,000 events
to other keys took 479 ms, and the inbox held all 1,650,000 events, which ran after `retry`. The machine was oversubscribed.

## When an inbox is full

| option | verdict |
| --- | --- |
| A fixed fraction of the quota | With 1/8, that key is refused after minutes although the disk is empty, and eight keys close the partition |
| The free part of the whole quota | A lagging subscription would make healthy keys refuse input |
| What all inboxes leave of the quota | Chosen. Keys that fill up one after another get 1/2, 1/4 and so on, so about nine of them still close the partition |

## Refusing one key of an ordered batch

A producer has one position per partition, so either the batch waits or the input is skipped.

Waiting loses nothing, but blocks the producer's other keys. Skipping breaks the promise that every event up to a resume
position is durable. So a named producer with source positions waits, since its source keeps the events, and any other gets
`NOT_APPLIED`. Its next `flush` or `close` throws, because many callers ignore outcomes. Dead-lettering the input would take
more space than the inbox.

The first version was wrong, and `InputsInOrder` found it in 1 of 2,500 seeds. The inbox drained, a pipelined later input was applied, and the
producer crashed before it saw the refusal: a gap in a key's events that nobody knew of. Now a key that has refused an input
refuses the rest of that batch, and a batch states which answers its sender had. After a refusal, the client sends one batch at a time for 10 s.

## Message loops

My guess was that a loop fills its inbox. It fills the outbox: an idle key runs each message on arrival, and other keys'
messages queue behind it. The sender is therefore throttled first, which moves the growth to its inbox, and paused when that is full and still
grows. A hop count would need a new field in every message, and a doubling loop is only about 24 hops deep when it reaches the quota. Pausing
every full inbox would stop a hub that is draining. Senders are sampled, 16 times per limit, because exact counts need memory per message.

A probe sent a message between two other keys of the loop's partition, and polled for its effect. Single runs, on an oversubscribed machine:

| throttle counts | quota | paused after | mean probe | slowest probe |
| --- | --- | --- | --- | --- |
| bytes only; 240 partitions | 1 GiB | 276 s | 0.9 s | 5.4 s |
| bytes, and 192 per message; 12 partitions | 64 MiB | 16 s | 0.12 s | 1.2 s |
