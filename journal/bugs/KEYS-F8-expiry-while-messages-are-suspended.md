# KEYS-F8: a key expired while a recovery had suspended a message to it

- **Found by** a model tester of keys. After a partial recovery, a key of an intact partition expired before `enable-calls`, and the message then ran on empty state.
- **Cause:** expiry checked only its own partition's suspension.
- **Fix:** `RecoveredSenders` asks each recovered partition for its loss report, until that has resumed its messages and delivered those that it had by then. No key expires before. A node of an earlier release ignores the query, so keys stay.
- **Rejected:** a flag in the placement. `enable-calls` does not change the placement, and a flag would not show that the outboxes have drained.
- **Cost:** with idle timeouts, each new leader sends one query to the replicas of each partition that was ever recovered, one partition at a time. A suspended one is asked once per second.
- **Remainder:** a message that is delayed without a recovery, as while its sender has no leader, is outside the input watermark (J7), and does not keep a key.
- **Test:** `RecoveredMessageTest.keyOfAnIntactPartitionDoesNotExpireWhileMessagesAreSuspended`.
