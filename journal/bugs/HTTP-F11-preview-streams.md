# HTTP-F11: preview streams beyond 1,024 keys stayed empty

**Found.** By the independent HTTP audit. The last 76 of 1,100 streams got status 200 and no preview.

**Cause.** A node allows a connection 1,024 watches, all HTTP clients share one, and the client only logged
the refusal.

**Fix.** Beyond 768 watches, the client watches the key's whole output and filters it. That serves Java
clients too, and needs no change in the nodes.

**Test.** `QueriesTest.watchesTheWholeOutputWhileThereAreMoreKeysThanANodeAllows`.

**Attempts and cost.** Such a client receives every preview of that output.
