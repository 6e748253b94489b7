# Messages after a recovery

## Problem

`recover` moves some partitions back, and leaves the others. A recovered receiver lacked messages that their senders had deleted ([K15](bugs/K15-lost-messages.md)).
A recovered sender ran invocations again, and an intact receiver applied their messages twice ([N5](bugs/N4-N5-repeats-after-restore.md)).
Fixing only the first makes the second worse: a resent message runs its receiver again, which sends again. The options were compared by reasoning, and only the chosen ones were built.

## Resending

| option | verdict |
| --- | --- |
| Keep delivered messages in the outbox for a while | Every message costs rows and quota, for a rare event. The log has them anyway |
| Write the deleted blocks back, and rewind the cursor | Reuses the normal delivery, but an old copy would fill the sender's quota and refuse its input |
| **Read them from the log, and send them directly** | Stores nothing. The receiver's position tells a later leader where to continue |

The receiver no longer accepts a gap by itself. It reports its position, and the sender searches its log backward for that outbox's blocks, and then reads those entries forward. Only the sender can declare a gap, for what neither its log nor the archive has.

The resend does not wait for `enable-calls`, because the resent messages repeat their receivers' calls, and the operator must see those first.
An unreadable archive is no absence, so messages wait for it. After the loss is accepted, 30 s of failures end that wait, or else a store that is gone for good would stop them forever.

## Recognizing a repetition

| identity | verdict |
| --- | --- |
| The invocation id, or the position in the outbox | Both are new in the second run, and must be |
| Target and content | Drops a new message that merely equals a lost one, such as a status that returns to an earlier value |
| The same, in order per target | A hub gets its senders' messages in another order the second time |
| Sender, input and target, without the content | Also covers messages with `now()`. But a second run on other state may send a cancellation where the first sent a confirmation, and dropping that loses a message of the surviving history |
| **Sender, input, target and content** | Never drops anything that the receiver has not applied. A message whose content differs is applied again |

The hash of those is the *origin*. A message's input is identified by its own origin, so a chain through several recovered keys keeps its origins. The first version used the position there, and would have repeated the last message of such a chain.

A row per message would cost a write and an expiry for each. Instead, each entry overwrites one row per outbox with the origins that it has admitted, and the index of the previous such entry. The log keeps the chain.
After a sender's recovery, its receivers ask how far its outboxes reach, follow the chain back to there, and store only those *orphans*. Each drops one message. That sender's new messages wait until the search has ended.

Searching at the first new message was the first idea. That can be weeks later, when the log is gone. So the placement starts the search.

## Cost

Each message has 8 more bytes in the outbox and on the wire, and about 17 in the receiver's log. `CostBudgetTest`'s workload of small messages writes 7% more log and sends 12% more bytes to peers; that was measured before the origin joined the receiver's record, which stayed within the test's 5%. CPU time was not measured.
An orphan that is never repeated keeps a row of 9 bytes, and each message to that partition then costs one more read. It does not drop the message of [a reused idempotency key](bugs/OPS5-L1-reused-idempotency-key.md).

## What stays

- A message whose content differs in the second run, and one from a timer that the second run has set to another time.
- Anything beyond the leader's log and the archive. Another replica may have a longer log, but is not asked.
- If the sender was split in the lost interval, the child's messages do not wait for the parent's resend.
