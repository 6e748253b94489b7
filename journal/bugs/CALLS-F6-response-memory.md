# CALLS-F6: large responses filled the heap

Found by the independent calls audit. 24,000 calls with responses of 1 MB stopped two of three nodes.

**Cause.** An attempt released its slot when its response arrived, and nothing bounded the responses that
waited for a commit.

**Fix.** `ResponseBudget` counts each response until its result commits, and the recent average size for each
attempt in progress. No attempt starts at 64 MiB.

That first fix missed the attempts that start before any large response. The transport therefore also waits for a pool
that all services share. An HTTP connection reserves 1 MiB once it has read 8 KiB, or before it decompresses, and stops
reading until it gets that. A service function gets no core while the pool is full.

**Rejected.** Dropping responses loses at-most-once results, and so would a timeout that runs during the wait. Reserving
1 MiB per attempt, or a slow start, would limit services with small responses too. Charging bytes as they arrive can fill
the pool with incomplete responses.

**Tests.** `ServiceQueueTest.uncommittedResponsesDelayFurtherAttempts`, `firstResponsesOfABurstStayWithinTheBudget` and
`responseThatWaitsForMemoryDoesNotTimeOut`; `ThreadedServiceTransportTest.largeResponseWaitsForItsReservation` and
`blockedFunctionResumesOnceThereIsMemoryForItsResponse`. An independent check found that these pass if the connection keeps
reading, and added `PartialResponseTest.readingStopsUntilTheReservationIsGranted`.

**Cost and limits.** A service with responses of 1 MiB gets at most 64 concurrent attempts per node. Sockets are read
16 KiB at a time. A function's timeout continues while it waits, because it could otherwise send its request late.
Functions that block in native code cannot be held back.
