# EFFECT-F2: a call in `onCallResult` paused its key for good across a deployment

- **Found by** a model tester of calls and deployments. 20 of 20 keys paused after their payment was captured, and three `retry-all` changed nothing.
- **Cause:** the pinned version gave way to the current one because of the state, although the invocation had journaled a call. The current version diverged, and a retry selected the pinned one again.
- **Fix:** an invocation with a call keeps its version (`ResultVersion.REQUIRED`). It carries added fields along, and pauses only if a write would lose a stored value.
- **Cost:** none.
- **Test:** `ResultVersionTest.resultThatHasMadeACallFinishesOnItsVersionAndKeepsAddedFields`.
