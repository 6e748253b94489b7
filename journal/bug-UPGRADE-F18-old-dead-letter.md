# UPGRADE-F18: an invocation of format 2 reuses a call id after a restore (fixed for redrives)

- **Found by** the independent upgrade tester. On `3f50a6f`, a handler ran `callAsync` and `call`, and became a dead letter. After the upgrade it was redriven, restored from a backup, and redriven on different state. The service got two requests under one id.
- **Cause:** an invocation kept the form of ids that its first journaled call has, and the ids of format 2 do not depend on the request. This is a remainder of CORE-F3, which its journal file named but no user document did.
- **Fix:** at format 3, a redrive derives its asynchronous ids from their requests. If it then diverges, `RequiredCallIds` keeps only the earlier ids that the journaled requests need, as for a letter of format 3. Earlier releases did not store those ids, so one run with the old form supplies them. `replay` accepts a record with both forms.
- **Related:** a run that matched its journal only with the state of format 1 reported the asynchronous ids of the discarded run. Nothing read them before.
- **Tests:** `AsyncCallIdTest.idOfADeadLetterOfFormat2IsNotReusedAfterARestore` and `redriveKeepsOnlyTheIdsThatJournaledRequestsNeed`, and `CallIdReplayTest.redriveOfFormat2KeepsOnlyTheIdThatItsRequestContains`.
- **Cost:** if the lost redrive ran before format 3, its equal request is sent again under a second id, like that of an input that is submitted again. The copy does not show which release ran it, and the promise is that no id is reused. A letter that needs an old id takes at least three runs.

## Still open

- **An open invocation of format 2** keeps the old form. If its call succeeds in the lost history, and the wait for it times out after the restore, two different asynchronous requests share an id. `AsyncCallIdTest.idOfAnOpenInvocationOfFormat2IsNotReusedAfterARestore` is the expected failure.
- **Rejected, by reading:** the new form for those too. Every invocation that is open in a backup of `3f50a6f` has normally ended on that release, with an equal request. All of their asynchronous calls would take effect twice, to prevent a reuse that needs a different outcome.
- **Before format 3,** a redrive keeps the old form, because a node of `3f50a6f` may have to repeat a request that contains the id.
