# SPLIT2-F1: the window of an attempted at-most-once call started again

- **Found by** a model tester who traced a failing simulator seed. On real nodes, 38 of 148 calls that had got 429 were sent again after an outage that outlasted their `idempotencyWindow`, instead of pausing their keys. No effect was repeated, because only an attempt without an effect clears a marker.
- **Cause:** the fix of EFFECT-F8 renews the deadline of each inherited call that is known to be unsent. It took a cleared marker without stored attempts for that, but attempts were stored up to 500 ms after the marker was cleared.
- **Fix:** the entry that clears a marker also stores the call's first attempt.
- **Rejected:** renewing only after a planned handover. Queued at-most-once calls would then expire after a failover, although they were never sent.
- **Cost:** one write of the call's row at its first retry, which usually followed anyway.
- **Test:** `AtMostOnceCallTest.windowOfAnAttemptedCallDoesNotRestartAfterAFailover`.
