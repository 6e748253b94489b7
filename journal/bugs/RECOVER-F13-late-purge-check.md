# RECOVER-F13: a purge skipped the check of a slow node

- **Found by** the independent recovery audit, as a lead. A node that paused for 3 s between its two answers could not refuse the purge of a key type in its `application.other-jars`.
- **Cause:** the second query ignored nodes that did not answer within 2 s.
- **Fix:** it waits for the request timeout, and refuses the purge without an answer from each node.
- **Tests:** `MixedDeploymentTest.purgeWaitsForANodeThatPausesBetweenItsTwoChecks`.
- **Cost and limits:** none known.
