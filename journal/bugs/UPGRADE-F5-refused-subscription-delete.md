# UPGRADE-F5: a refused `subscription delete` deleted emits

Found by the independent upgrade audit. During a rollout the command was refused, and 190 of 600 unread emits
were gone.

**Cause.** Each partition ran the deletion by itself, and each leader checked only its own application.

**Fix.** `DeletionCheck` first asks every reachable node, and then every leader, with requests that delete
nothing. `DeletionGuard` answers on followers too, because any of them may lead next.

**Other attempts.** Requiring an answer from every member was rejected: this command is the remedy for a full
disk, when a node may be down.

**Test.** `MixedDeploymentTest.refusedSubscriptionDeletionChangesNoPartition` and
`subscriptionThatOnlyAFollowerDeclaresIsNotDeleted`.

**Cost and limits.** Two more round trips, and 2 s while a node is down. A node that starts with a declaring
jar between the check and the deletion can still refuse a part.
The error then says that a part may have taken effect.
