# CLIENT-F20: a refused position was accepted when resubmitted

**Found.** By the independent client audit. The event was `ACCEPTED`, and never applied.

**Cause.** The resume position passes refused inputs, and the client answered every position up to it as
accepted.

**Fix.** The opening reports each partition's last refused position. Settled positions up to it are `UNKNOWN`.

**Test.** `ResumePositionTest.refusedPositionIsNotAcceptedWhenItIsResubmitted`.

**Attempts and cost.** Holding the settled position below a refusal was rejected, because `flush` would hang.

**The first fix was incomplete.** A rerun of the audit's case showed the bug again. The client used the new opening only if its
placement had format 3, and a new cluster has format 2 for its first moments, as does one whose upgrade waits for a dead member.
The test had waited for the format, and so hid this. At format 2, the opening now asks the nodes which format they support
(`refusedPositionIsNotAcceptedBeforeTheFormatIsRaised`). That costs a round trip, or 2 s if a node is unreachable. While a node of
the previous release runs, the opening is that release's, and has its bug.
