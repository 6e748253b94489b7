# Connectors idled after a recovery had undone a split

Found by a model tester. A running source or sink logged "connect a new client", and then neither copied nor exited.

**Cause.** The client refused every node for good, but failed no operation. Consumers retry without a limit, and a source for 12 hours. Each Java client had the same state.

**Fix.** The client closes itself 2 s after a node of a later timeline lacks one of its partitions, or once all its nodes have another founding. Producers, consumers and requests fail with `CLOSED` and that cause, so the connector exits with 1. `recover` continues its wait with a new client. Dropping the undone routes instead would have needed a merge of each producer's queues and positions.

**Test.** `RoutingTest.consumerFailsOnceARestoreHasUndoneASplit` and `refusesAClusterThatWasFoundedAgainWithOtherPartitions`.

**Cost and limits.** A client whose addresses all lead to a cluster with another id still retries, and logs an error, because addresses can be reused for a while.
