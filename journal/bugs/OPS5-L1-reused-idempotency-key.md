# OPS5-L1: after a recovery, a reused idempotency key lost its message

A model tester suspected it from the code. A recovery loses an event that has sent a message, and nobody resends it. Days later, a new event has the same idempotency key and bytes. It ran, and its receiver dropped the message.

**Cause.** An [orphan](../messages-after-recovery.md) waits for its repetition forever, but an idempotency key identifies an event only for 24 to 48 hours.

| option | verdict |
| --- | --- |
| Let all orphans expire | A named producer's position may be resent at any time |
| Let the receiver expire those of idempotency keys | A repetition can arrive days later: it waits for `enable-calls`, or in a paused key |
| Add the day or the last recovery to the hash | An event and its repetition can fall on both sides of any boundary |
| **The sender flags a message as new** | Only it knows when the event was submitted, and when the loss was accepted |

**Fix.** An event with an idempotency key counts as a repetition until 24 hours after the loss is accepted. The message of a later one has a flag, so its receiver deletes the orphan and applies it.
Two more flags follow a chain of messages: that it has started with an idempotency key, and that an input from before that time has waited in an inbox until after it.

**What stays.** Within those 24 hours, or those of a later recovery, a reuse cannot be told from a repetition.
`eventThatReusesAnExpiredIdempotencyKeyRightAfterARecoveryDeliversItsMessage` is expected to fail.

**Cost.** An origin's hash has 61 bits. A partition that has had a recovery reads one row for each such invocation that sends, and for each such inbox item. An event that is resent with its idempotency key after those 24 hours repeats its messages, as it would without a recovery.

On six real nodes, restarted with clocks 49 hours ahead, 4 of 24 messages were lost before the fix, and none after it.

**Tests.** `MessageRepairTest.eventThatReusesAnExpiredIdempotencyKeyDeliversItsMessage`, and the three tests after it for the repetitions that must still be dropped.
