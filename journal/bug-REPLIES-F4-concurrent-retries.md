# REPLIES-F4: concurrent retries of batches with large replies time out (open)

**Found by** the independent tester of retained replies. Thirty producers each repeated a batch with 200 replies of 100 KB. In
60 s, 188 attempts got status 504 and 4 succeeded. Fetches timed out too.

**Cause, from a simulation.** A regression of HTTP-F7's fix, since which a retry reads its replies in pages. The leader refuses
pages while others occupy its memory for responses, and refused reads have no order. One page that is refused for 5 s fails its
batch, whose next attempt starts from the first page.

**No fix was tried.**

**Expected failure.** `RetainedReplyTest.concurrentReadsComplete`. It makes those reads without HTTP, with less memory and slow commits.
