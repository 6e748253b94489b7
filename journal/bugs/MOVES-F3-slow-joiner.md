# MOVES-F3: a slow new node blocks rebuilds (open)

**Found by** the independent tester of moves. With fsyncs of 700 ms on a new node, none of 12 rebuilds started in 2 minutes.

**Cause.** Two balancing moves hold its receiver slots in `MoveScheduler`, and `SlowReceivers` times only running repairs.

**No fix was tried.** `ControllerTest.slowNewNodeDoesNotBlockARebuild` is the expected failure.
