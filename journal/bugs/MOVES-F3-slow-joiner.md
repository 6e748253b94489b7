# MOVES-F3: a slow new node blocked rebuilds

**Found by** the independent audit of moves. With fsyncs of 700 ms on a new node, none of 12 rebuilds started in 2 minutes.

**Cause.** Two balancing moves held its receiver slots in `MoveScheduler`, and `SlowReceivers` times only running repairs.

**Fix.** Repairs count only other repairs toward the limit. A node can therefore receive four copies at once.
Cancelling the balancing moves instead would have discarded their copies.

**Test.** `ControllerTest.slowNewNodeDoesNotBlockARebuild`.
