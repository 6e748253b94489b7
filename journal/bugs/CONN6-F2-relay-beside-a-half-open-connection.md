# CONN6-F2: a relaying client was forgotten behind a link that drops packets

- **Found by** a model tester, who cut a client's link to one leader without a reset, for over 63 s. It was a gap in the fix of [J6](J6-late-registration.md).
- **How it showed:** 18 to 30 timers fired with complete inputs, a minute after their cancellations were submitted. The next relay registered the client again within 0.5 s.
- **Cause:** `KnownClients.registerInputs` ignored a relay while the client's own connection was open, which a half-open one is.
- **Fix:** it ignores a relay only while that connection also answers.
- **Cost:** none.
- **Test:** `LateRegistrationTest.relayKeepsAClientKnownWhoseConnectionIsHalfOpen`. With the Java client, the simulator did not show the bug even with a timer every 100 ms; we did not trace why.
