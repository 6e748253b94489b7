# CLUSTER-F4 and K15: messages after a recovery

- **Found by** the independent cluster audit. 58 of 200 calls were repeated under new ids before `enable-calls`. The reordering, K15, was documented.
- **Cause:** lost timers fired again into a new outbox, and receivers on other nodes had not suspended calls. The old and the new outbox sent independently.
- **Fix:** an outbox sends nothing while its partition's calls are suspended, or while an earlier outbox to the same target has undelivered messages.
- **Test:** `RecoveredMessageTest`. A test in `ClusterMembershipTest` expected delivery before `enable-calls`; it now expects none before, and the same counts after.
- **Cost and limits:** messages wait for `enable-calls`, and repeated ones arrive after it. Messages that a receiver lost are still not sent again, because the sender has deleted them.
