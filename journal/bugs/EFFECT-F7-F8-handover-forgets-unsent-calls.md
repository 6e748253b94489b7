# EFFECT-F7, F8: a planned handover forgot which calls were never sent

- **Found by** a model tester of calls and deployments. After a deployment, 52 to 160 of 300 declines became unknown outcomes (F7), and about 300 of 600 unsent calls expired and paused their keys (F8).
- **Cause:** the handover's row had the highest attempted sequence of all queues, and states only for the calls in memory. Each call on disk below that sequence counted as possibly sent. Only a leader's own calls got a new deadline.
- **Fix:** the row's sequence now covers only what a failover has left unknown. A later call was attempted only if it has a state in the row, or stored attempts from an eviction. Any call that is known to be unsent gets a new deadline. An exact state also counts when a deployment makes the service at-most-once.
- **Rejected:** a sequence per queue. A probe overtakes the calls on disk, and would raise it past them.
- **Cost:** the sparse row needs format 5. It is smaller than before.
- **Tests:** `CallRefusalTest.handoversLeaveTheCallsBeyondTheWindowUnsent` and `windowOfAnUnsentCallRestartsAfterAHandover`.
