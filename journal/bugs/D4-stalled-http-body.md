# The chaos harness retried a stalled HTTP body

**Found.** By the review of loosened tests.

**Cause.** `6e0943c` made the harness time out and repeat a request whose body stalled, after it had hung on a
node that lost power. A node that never finished a response would have gone unnoticed.

**Fix.** The old test was wrong, since a connection to a host without power never ends. The harness now gives
a body 12 s, and `COMPLETE_RESPONSE` reports a longer stall unless a fault overlaps the request.

**Test.** `PromiseTest.detectsResponseThatStallsWithoutAFault`,
`HttpContractTest.recordsIncompleteResponseBody`.
