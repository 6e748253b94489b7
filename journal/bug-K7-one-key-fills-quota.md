# K7: one key blocked the others of its partition (partly open)

**Found by** the developers, who had documented it: the emits, asynchronous calls or dead letters of one key can fill
`limits.backlog`, and one full inbox blocks a producer with source positions.

**Cause.** Only inboxes were counted per key.

**Fix.** `BacklogSamples` stores the owner of about one byte per 1/256 of the quota, and deletes that row with the byte.
At the quota, `PartitionQuota` discounts what any key holds beyond a quarter of it, for the input of keys that hold less.

**Rejected.** Exact counters would make each acknowledgement write a row per key. Samples in memory would be lost in a
failover. Refusing the key earlier leaves no room if one batch, or its timers, overshoot. Holding back its invocations would
delay its timers.

**Tests.** `ResourceLimitTest.backlogOfOneKeyDoesNotBlockAnother` and `keysThatFillTheBacklogInTurnStayBelowTwiceTheQuota`.

**Cost.** Input can raise a backlog to about 1.75 times the quota. Rows from before cluster format 3 have no owner.

**Still open.** The producer that sends to such a key waits with all of its keys in that partition
(`backlogOfOneKeyDoesNotBlockAnotherKeyOfItsProducer`, an expected failure). A source position cannot skip an event. Other
producers could get `NOT_APPLIED`, as at a full inbox, but a lagging consumer would then fail programs that wait today.
