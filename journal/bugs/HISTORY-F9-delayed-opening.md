# HISTORY-F9: a failed opening fenced a later instance

**Found.** By the independent history audit. The only live instance failed with `FENCED`.

**Cause.** A delayed request allocated an epoch unconditionally.

**Fix.** `OpenNamedProducer` allocates one only if it names the current epoch.

**Test.** `ResumePositionTest.delayedOpeningDoesNotFenceALaterInstance`.

**Attempts and cost.** Opening an existing name takes one more round trip.
