# K16: stalled HTTP readers made other clients' reads fail

**Found.** By the load test in [client memory](../client-memory.md).

**Cause.** A response that did not fit was refused at once, although the clients that held the memory could be
closed 2 s later.

**Fix.** Such a read drops its response, and runs again after the stall timeout, up to twice. Pipelining
clients are still refused, since the stalled ones are among them.

**Test.** `HttpConnectionTest.readWaitsUntilAStalledClientCanBeClosed`.

**Attempts and cost.** Keeping the response while it waits would hold memory outside the budget.

## Small reads

With 44 stalled readers of a large map, 4 of 30 small reads of the same partition still timed out. The partition refused
every read while one large response waited for its commit. `KeyReadReserve` now answers small reads of keys and maps from
128 KiB of their own (`BackpressureTest.smallReadIsAnsweredWhileLargeReadsFillTheMemoryForResponses`). A size is known only
after the read, so it remembers the last 128 large requests, and refuses their retries without running them. Other large
reads still compete with the stalled clients', and can time out until those are closed: before a client has failed to take
a response, nothing tells the two apart.
