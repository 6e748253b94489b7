# RECOVER-F6: a removed node stayed ready

**Found.** By the independent recovery audit. In a secured cluster, it answered 200 to the load balancer, and 504 to every request.

**Cause.** A regression of K13's fix, which refuses a removed node's forwarded requests. A node without replicas was always ready.

**Fix.** A removed node is not ready.

**Test.** `ClusterMembershipTest.removedNodeIsNotReady`. **Cost.** None.
