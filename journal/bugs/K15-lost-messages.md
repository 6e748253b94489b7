# K15: messages that a recovered receiver has lost

- **Known from** the documents. Their order is fixed with [CLUSTER-F4](CLUSTER-F4-messages-after-recovery.md).
- **Cause:** a sender deletes a message once the receiver's majority has it. A recovery of the receiver can lose that entry, like any acknowledged input. The receiver then accepted the gap silently.
- **Fix:** the receiver logs the source partition and the number of lost messages when the next batch arrives. At first, a loss therefore stayed silent if no message followed. A sender now sends an empty batch once the placement lists a recovery of the receiver. That needs format 3, and costs one request per such outbox and term.
- **Resend:** the sender now [reads the lost messages](../messages-after-recovery.md) from its log or the archive, and the receiver waits for them.
- **What cannot be fixed:** a copy of any age can be restored, so resending needs every message ever sent. Any bounded retention fails for an older copy, and no other node has the bytes.
- **Tests:** `RecoveredMessageTest.messageThatTheReceiverLostIsSentAgain` and `receiverLogsTheMessagesThatItLost`; `MessageRepairTest`.
- **Closed for a restore from the [archive](../archive.md),** whose cut moves the sender back to before the delivery (`ArchiveRestoreTest.messageThatTheReceiverLostIsSentAgain`).
