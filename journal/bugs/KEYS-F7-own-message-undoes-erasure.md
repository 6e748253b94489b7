# KEYS-F7: a key's own message undid its erasure

Found by a model tester of keys. Of 20 erased keys that sent messages to themselves, 5 to 8 had their data again.

**Cause.** The erasure skipped outboxes, and the message arrived after the inbox was deleted.

**Fix.** The scan of the streams now comes first. Each undelivered message to the key gets a row of `ErasedInputs`, which drops it on arrival. Waiting for the outbox would have blocked erasures
while a recovery suspends messages. The child of a split does wait, until its parent has delivered the messages from before the cutover.

**Cost.** An outbox does not store senders, so the undelivered messages of the partition's other keys to that key are dropped too. They precede the erasure's end, like the inputs that it deletes.

**Test.** `ErasureTest.keysOwnMessageDoesNotCreateItAgain`.
