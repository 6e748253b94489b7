# Seed 21009392: a producer lacked outcomes after 5 minutes

**Found.** By the simulator, at `3f50a6f`.

**Cause.** The trace shows that the inputs were processed, and that the producer learned three to six outcomes
every 10 s. Their replies exceeded the seed's small limit for one answer. The leader sent the overflow of each
query as a notification, which completed the input before the next query's answer. That answer then made no
progress, so the client waited for its next periodic query.

**Fix.** That of [CLIENT-F10](CLIENT-F10-unqueried-replies.md): the overflow of a query is not notified.

**Test.** `LateOutcomeTest.repliesThatExceedOneAnswerAreQueriedWithoutDelay`.
