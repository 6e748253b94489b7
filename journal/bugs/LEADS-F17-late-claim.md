# LEADS-F17: a client's own delayed claim fenced the only consumer

**Found.** By the independent audit of the suspected bugs. The first fetch after `claimPartition` failed with
`FENCED`.

**Cause.** Every attempt of a claim raised the epoch, also one that arrived after its retry had been answered.

**Fix.** `ConditionalClaim` is a compare-and-set on the subscription's epoch. The first request only reads it.

**Test.** `ConsumerClaimTest.delayedClaimDoesNotFenceALaterOne`,
`attemptWithTheConditionOfASuccessfulClaimChangesNothing`.

**Attempts and cost.** An instance id would stop only that instance's own late attempt, and would change the
stored cursor. A claim takes two round trips instead of one. It needs cluster format 3.

**The first fix was incomplete,** in the same way as that of [CLIENT-F20](CLIENT-F20-refused-position.md): the audit's case claims
in a new cluster's first moments, at format 2. A claim now asks the nodes too (`delayedClaimDoesNotFenceALaterOneBeforeTheFormatIsRaised`).
The case still failed then: its stalled connection also swallowed that question, and silence counted as an old release. The question is now
repeated until a node answers (`claimWaitsUntilANodeHasReportedItsFormat`).
