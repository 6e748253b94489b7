# RECOVER-F3: an abandoned HTTP command that had started undid a later one

**Found.** By the independent recovery audit. A `pause` reached a node that was cut off from the leader. Its sender gave up, and resumed the key through another node. 13 of 20 keys were then paused again.

**Cause.** K14's fix checked the connection only at the start. The command then retried for 30 s, and adopted whichever version of the key it read.

**Fix.** Closing the connection cancels a key's command, and a cancelled command adopts no further version.

**Tests.** `HttpConnectionTest.startedCommandIsAbortedAfterDisconnect`, `ApiContextTest.abortedResponseCancelsItsCommand` and `ConditionalCommandTest`.

**Cost and limits.** None measured. A started claim or bulk deletion spans partitions, and still runs to its end.
