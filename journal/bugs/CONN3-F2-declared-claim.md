# The first claim of a declared subscription needed all partitions

Found by a model tester, as a regression from the fix of CONN2-F1. While one partition was down, a member could not claim its share on another. `103c1311` served that claim.

**Cause.** An unclaimed cursor has the same condition as an absent one, so the client began to create a subscription that every partition already had.

**Fix.** The refusal of a conditional claim says whether the application declares the subscription, in a field that was 0. The client then skips the creation.
A declared subscription cannot be deleted, so no partition lacks it. An undeclared one still needs all partitions after a recovery, which may have lost its creation on some.

**Test.** `ConsumerClaimTest.firstClaimOfADeclaredSubscriptionNeedsOnlyItsPartition`.
