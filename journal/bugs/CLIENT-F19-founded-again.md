# CLIENT-F19: a client found no leader in a cluster that was founded again

**Found.** By the independent client audit. All nodes were connected, and "no leader is known".
`RefoundedClusterTest` once timed out at its first request to the new cluster, which this
explains if the old leader knew no successor yet, and the new term was lower. That
run left no trace to confirm it.

**Cause.** A route ignored every term below the highest one that it had seen. Only a redirect, which has no
term, could pass that.

**Fix.** A route that has had no leader for a second forgets its term. A node with another partition count is
refused, with the remedy.

**Test.** `RoutingTest.findsTheLeaderOfAClusterThatWasFoundedAgain`,
`refusesAClusterThatWasFoundedAgainWithOtherPartitions`.

**Attempts and cost.** During a long election, a request may go to a deposed leader, which cannot commit it.
