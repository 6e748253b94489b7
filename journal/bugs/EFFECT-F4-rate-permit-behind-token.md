# EFFECT-F4: a slow token request defeated the rate limit

- **Found by** a model tester of calls and deployments. With a limit of 50 per second and a token request of 3 s, the service got 176 to 191 requests in one second.
- **Cause:** an HTTP attempt used its permit before it waited for a token, a header supplier or a connection.
- **Fix:** an attempt that is delayed by over 40 ms renews its permit before the write. The service then got at most 47.
- **Rejected:** renewing after every new connection. An at-most-once call always opens one, so a TLS handshake would halve its rate. The shortest observed time to connect does not count, because a constant delay changes no rate.
- **Cost:** a delayed attempt uses two permits.
- **Test:** `ThreadedServiceTransportTest.delayedRequestIsWrittenOnlyWithANewRatePermit`.
