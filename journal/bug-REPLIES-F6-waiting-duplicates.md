# REPLIES-F6: a retried batch omits the events that still wait (open)

**Found by** the independent tester of retained replies. In a retry, a waiting or purged duplicate looks like one that was
processed without a reply. This is a remainder of HTTP-F7.

**Cause.** `InputResultRows.listReplies` selects only the rows with a reply.

**No fix was tried.**

**Expected failure.** `HttpApiTest.retriedBatchListsItsWaitingEvent`.
