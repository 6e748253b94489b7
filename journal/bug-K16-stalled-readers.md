# K16: stalled HTTP readers made other clients' reads fail

**Found.** By the load test in [client memory](client-memory.md).

**Cause.** A response that did not fit was refused at once, although the clients that held the memory could be
closed 2 s later.

**Fix.** Such a read drops its response, and runs again after the stall timeout, up to twice. Pipelining
clients are still refused, since the stalled ones are among them.

**Test.** `HttpConnectionTest.readWaitsUntilAStalledClientCanBeClosed`.

**Attempts and cost.** Keeping the response while it waits would hold memory outside the budget.
