# LEADS-F16: undelivered messages recreated purged keys

Found by the independent audit of open leads. `key purge-type` succeeded, and 29 paused keys of the type
appeared later.

**Cause.** The purge ignored outboxes.

**Fix.** Only an earlier leader can have sent a message to a removed type. A partition accepts the first
request of the purge once all such messages are delivered, and none deletes before all have accepted.

**Other attempts.** Scanning the outboxes for the type was rejected: they can hold a whole backlog quota.

**Test.** `ClusterOperationsTest.undeliveredMessageDoesNotRecreateAPurgedKey`.

**Cost and limits.** Inherited messages of any type delay the command. After its timeout it fails, names them,
and has deleted nothing.
