# K7: one key blocked the others of its partition (partly open)

**Found** during development, and documented: the emits, asynchronous calls or dead letters of one key can fill
`limits.backlog`, and one full inbox blocks a producer with source positions.

**Cause.** Only inboxes were counted per key.

**Fix.** `BacklogSamples` stores the owner of about one byte per 1/256 of the quota, and deletes that row with the byte.
`PartitionQuota` refuses a key's input once the key holds three times what is left of the quota.

**Failed attempt.** The first fix let other keys' input pass the quota, up to 1.75 times its size. That broke the promise that a
partition refuses input at `limits.backlog`, by which disks are sized. Its author reported it. Two tests of that promise passed
only because they ended before the cluster reached format 3. They now also run at that format, where both failed.

**Rejected.** Exact counters would make each acknowledgement write a row per key. Samples in memory would be lost in a
failover. Half of the quota, as for an inbox, would stop more programs whose one key lags behind a consumer.

**Tests.** `ResourceLimitTest.backlogOfOneKeyDoesNotBlockAnother` and `keysThatFillTheBacklogInTurnStopAtTheQuota`;
`BackpressureTest.laggingSubscriptionRefusesInputByNameAndLosesNoEmit`; `RepeatedInputTest.repeatsAreAnsweredAtTheBacklogQuota`.
The first two had asserted a backlog above the quota. With the same workload, they now assert that it stays within it.

**Cost.** One key's input waits at three quarters of the quota. Rows from before cluster format 3 have no owner.

**Still open.** The producer that sends to such a key waits with all of its keys in that partition
(`backlogOfOneKeyDoesNotBlockAnotherKeyOfItsProducer`, an expected failure). A source position cannot skip an event. Other
producers could get `NOT_APPLIED`, as at a full inbox, but a lagging consumer would then fail programs that wait today.

A key can also fill the last quarter without further input, from timers, messages or a batch that was already accepted
(`timersOfOneKeyDoNotBlockAnother`, an expected failure). Three promises exclude a fix: timers and messages continue at the
quota, no emit is dropped, and a partition at its quota refuses input.

**Further designs, none of them built.** Pausing the key or holding its timers breaks the first of those promises, and slowing it only delays the full quota. Accepting its input into its inbox breaks the promised refusal at three quarters.
What remains for a producer without source positions is a `NOT_APPLIED` that the client hides: it would keep that key's inputs, and resubmit them in order. That needs a new outcome in the protocol, and helps only until those inputs fill the producer's buffer.
