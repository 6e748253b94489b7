# A delayed HTTP claim created a deleted subscription again (K14)

Found by a model tester. A proxy held a claim until another claim and `subscription delete` had succeeded. The subscription then existed again, and retained emits.

**Cause.** A claim has no precondition, and a delayed one equals a new one byte for byte.

**Fix.** From format 5, a partition remembers its deletions for an hour, and reports them in the refusal of a conditional claim. An HTTP claim that would undo one gets 428 with the deletion's time as its entity tag, which the Python and TypeScript packages send back.
The check is part of each partition's compare-and-set, so it also covers a claim that waits on the node. Rejected: a precondition on every claim breaks every HTTP consumer; a redirect is followed by too few clients; and a subscription that exists only from its first fetch would lose emits.

**Test.** `HttpApiTest.delayedClaimDoesNotCreateADeletedSubscription`, `ConsumerClaimTest.deletionIsRememberedAcrossAFailoverForAnHour`, and the packages' transport tests.

**Cost and limits.** One row per partition, of at most 4,096 deletions. An HTTP consumer without the new packages gets 428 for an hour after its subscription's deletion. A delayed claim of an existing subscription still fences its consumer, which claims again.
