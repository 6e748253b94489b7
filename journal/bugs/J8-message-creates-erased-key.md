# J8: a repeated message created an erased key again

- **Known from** the documents. After a restore to before an erasure, another key's timer fired again, and its message created the erased key.
- **Cause:** a restore recognizes the erased key's lost inputs by producer and position. A message that is sent again comes from a new outbox, under another position.
- **Fix:** a message is recognized by its [origin](../messages-after-recovery.md), which the lost log has in its record.
- **What stays:** a message whose content differs in the second run, as with `now()`. It cannot be told from a new message of that input, which must create the key like any later input. Messages from before format 5 have no origin.
- **Tests:** `RepeatedErasureTest.messageThatPrecededAnErasureDoesNotCreateTheKeyAgain`. `messageWithOtherContentFromTheSameFiringDoesNotCreateTheKeyAgain` is the expected failure.
