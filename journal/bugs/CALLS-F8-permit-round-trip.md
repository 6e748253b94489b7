# CALLS-F8: a round trip of 40 ms halved a rate limit

Found by the independent calls audit: 87 to 99 requests per second instead of 178.

**Cause.** A node had one demand in transit, and the issuer's bucket holds 20 ms of tokens.

**Fix.** A node sends further demands, 5 ms apart, while more calls wait than those in transit can serve. A
larger bucket was rejected, because it lowers the sustained rate.

**Test.** `ServiceQueueTest.roundTripToTheIssuerDoesNotLowerTheRate`.

**Cost and limits.** Up to 200 more small messages per second for each node, limited service and priority with
waiting calls. The protocol is unchanged.
