# CLIENT-F20: a refused position was accepted when resubmitted

**Found.** By the independent client tester. The event was `ACCEPTED`, and never applied.

**Cause.** The resume position passes refused inputs, and the client answered every position up to it as
accepted.

**Fix.** The opening reports each partition's last refused position. Settled positions up to it are `UNKNOWN`.

**Test.** `ResumePositionTest.refusedPositionIsNotAcceptedWhenItIsResubmitted`.

**Attempts and cost.** Holding the settled position below a refusal was rejected, because `flush` would hang.
