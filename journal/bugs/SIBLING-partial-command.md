# A partly applied command said `not_applied`

**Found.** By reading the code, next to two suspected siblings of CLIENT-F8. Those were already closed: a
refusal after an unanswered attempt is `unknown`
(`QueriesTest.warnsThatARefusedCommandMayHaveTakenEffectEarlier`), and a deleted outcome is not `PROCESSED`
(`ResumePositionTest.deletedOutcomeOfAResentPositionIsNotReportedAsProcessed`).

**Cause.** A purge that was refused at a later page, or a `claim` or `acknowledge` that only some partitions
refused, reported the outcome of the refused request alone.

**Fix.** The outcome is `unknown` unless every part was refused.

**Test.** `QueriesTest.warnsThatAnInterruptedPurgeHasTakenEffectInPart`, `ApiContextTest`.
