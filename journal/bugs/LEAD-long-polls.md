# Long polls used up a client's requests

**Found.** By reading the code, and confirmed by the test.

**Cause.** Waiting fetches counted toward the limit of 65,536 requests. An HTTP fetch has one per partition,
so 274 of them on 240 partitions refused all other requests of the node.

**Fix.** Requests that wait for emits have a limit of their own.

**Test.** `RoutingTest.longPollsDoNotUseUpTheLimitOfOtherRequests`.
