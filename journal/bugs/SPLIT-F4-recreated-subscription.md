# SPLIT-F4: a grandchild took its release from a deleted subscription

**Found by** the model tester of splits, moves and drains.

**Symptom.** A subscription was deleted and created again after a split of a split. It fetched from the grandchild first, and got a key's emits in the order 2, 1.

**Cause.** The child forgot a release only when a claim created the subscription there. Until then, it passed the deleted subscription's release on to the grandchild.
A declared subscription has a cursor before its first claim, so its release was never revoked.

**Fix.** A release counts only after a claim in the same partition. The first claim revokes it, and `StreamHolds.describeChildHolds` passes on none for an unclaimed subscription.

**Rejected.** Revoking the release at the deletion, as first suggested, leaves a race. Partitions delete a subscription concurrently, so the parent's next answer can release it again.
It would also leave the releases that `103c1311` has stored.

**Cost.** While an ancestor keeps emits from before its split, a subscription must have claimed each partition between that one and the one that it reads.

**Test.** `SplitTest.subscriptionThatIsCreatedAgainIsHeldInAGrandchildBeforeItClaimsTheChild`.
