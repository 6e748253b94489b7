# REPLIES-F1: the expiry of old replies deletes recent ones

**Found by** the independent audit of retained replies. After a producer had sent batches for 10 minutes, retries of recent
batches got status 200 without their replies.

**Cause.** `InputResultRows.deleteSettledResults` deleted up to the settled position. HTTP-F7's fix introduced the released
position only into the check that starts the deletion.

**Fix.** The deletion ends at the released position. The cost is the disk space that the retention was meant to take.

**Test.** `RepeatedInputTest.expiryOfOldRepliesKeepsRecentOnes`.
