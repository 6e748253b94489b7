# EFFECT-F6: `--accept-differences` activated a version that failed for every event

- **Found by** a model tester of calls and deployments. The new handler threw before its call. It was activated, and 20 of 20 new keys paused.
- **Cause:** an exception before a journaled call has the prefix of a divergence, so `KeyReplay` reported other calls instead of a failure.
- **Fix:** only an error without a cause is a difference in calls.
- **Cost:** none.
- **Test:** `LiveDeploymentTest.checkReportsAnExceptionBeforeAJournaledCallAsAFailure`.
