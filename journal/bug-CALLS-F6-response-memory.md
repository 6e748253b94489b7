# CALLS-F6: large responses filled the heap

Found by the independent calls tester. 24,000 calls with responses of 1 MB stopped two of three nodes.

**Cause.** An attempt released its slot when its response arrived, and nothing bounded the responses that
waited for a commit.

**Fix.** `ResponseBudget` counts each response until its result commits, and the recent average size for each
attempt in progress. No attempt starts at 64 MiB. Dropping responses was rejected, because it loses
at-most-once results.

**Test.** `ServiceQueueTest.uncommittedResponsesDelayFurtherAttempts`.

**Cost and limits.** A service with responses of 1 MiB gets at most 64 concurrent attempts per node. Attempts
that start before any large response are bounded by `maxConcurrency` only.
