# LEDGER-L1: a delayed claim recreated a deleted subscription

**Found** as a lead by the independent history audit, by reading. Reproduced in the simulator only.

**Cause.** The condition of a first claim was epoch 0, which held again once the subscription was deleted. The recreated
subscription then retained emits that nobody read.

**Fix.** The condition for an absent subscription derives from the output's last epoch, which every claim raises.

**Rejected.** The last epoch itself, or its successor: each can equal the epoch of a cursor.

**Test.** `ConsumerClaimTest.delayedFirstClaimDoesNotRecreateADeletedSubscription`.

**Cost.** A first claim needs another round trip if another subscription of its output is claimed at the same time.
