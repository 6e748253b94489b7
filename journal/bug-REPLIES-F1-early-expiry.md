# REPLIES-F1: the expiry of old replies deletes recent ones (open)

**Found by** the independent tester of retained replies. After a producer had sent batches for 10 minutes, retries of recent
batches got status 200 without their replies.

**Cause.** `InputResultRows.deleteSettledResults` deletes up to the settled position. HTTP-F7's fix introduced the released
position only into the check that starts the deletion.

**No fix was tried.** The tester suggests `getReleasedPosition()` for both uses of `settledPosition` in that method.

**Expected failure.** `RepeatedInputTest.expiryOfOldRepliesKeepsRecentOnes`.
