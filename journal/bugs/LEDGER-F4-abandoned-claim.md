# LEDGER-F4: an abandoned HTTP claim fenced its sender's later one

**Found.** By the independent history audit. A claim timed out on a paused node, and was repeated on another. When the first resumed, the consumer got 409.

**Cause.** K14's check that the sender is still connected covered only routes of the role `admin`.

**Fix.** A claim counts as a command.

**Test.** `HttpFaultTest.claimThatItsSenderHasAbandonedFencesNobody`.

**Cost.** Two more tasks of the event loop per claim. An abandoned batch is still applied, as documented, and its opening can fence a concurrent request of the same producer, which can be repeated.
