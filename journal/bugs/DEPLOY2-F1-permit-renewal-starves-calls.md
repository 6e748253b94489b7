# DEPLOY2-F1: a low rate limit stopped all calls to an HTTPS service

- **Found by** a model tester of the fix of [EFFECT-F4](EFFECT-F4-rate-permit-behind-token.md), which caused it. At 0.1 calls per second and with a handshake of 80 ms, the service got 5 connections and no request in 60 s. The previous release sent 5.
- **Cause:** an attempt that was delayed by over 40 ms needed a second permit. If that came after the timeout, the attempt closed its connection, so the retry was delayed again. Many nodes that take turns at a higher rate wait as long. A service that closes every connection got half the rate.
- **Fix:** `WriteDelays` discounts the shortest observed time for headers and a connection, for every service, and takes a new sample after a renewal has failed. `ServiceQueue` needs no second permit while the next one is over a second away.
- **Wrong guess:** the first part would suffice. On a busy machine, each node's first attempt is delayed over plain HTTP too, which cost 3 of 5 permits.
- **Rejected:** comparing with the previous attempt's delay. A delay that grows slowly and then ends would release a burst.
- **Cost:** an at-most-once service's first attempts on a node renew their permits too.
- **Tests:** `ThreadedServiceTransportTest.retryIsWrittenIfPermitsAreFurtherApartThanTheTimeout`, `WriteDelaysTest` and `ServiceQueueTest.permitIsRenewedAtOnceWhileTheNextIsOverASecondAway`.
