# A shared subscription lost the emits of a member that started later

Found by a model tester. Member 0 of 2 claimed a new subscription, beside another one that kept up. Member 1 started later, and the two got 150 of 300 emits.

**Cause.** A claim created the subscription only on its partitions. The others released their emits. Java's consumers and `ManualConsumer` had the same gap.

**Fix.** `SubscriptionCreation` claims each partition whose condition shows no claim. That is a compare-and-set, so it fences nobody, and it needs no new request or format.
A manual or HTTP claim that finds its own partition unclaimed does so first, and its own partition last, so that its repeat after a failure creates the rest. A Java consumer does so in the background from its start.

**Test.** `ConsumerClaimTest.firstClaimKeepsTheEmitsOfPartitionsThatAreClaimedLater` and `instanceKeepsTheEmitsOfAnotherOneThatNeverClaims`.

**Cost and limits.** An undeclared subscription's first manual or HTTP claim needs all partitions, and so does the first after a recovery. A starting Java consumer sends one more request to each partition.
