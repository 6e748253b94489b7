# REPLIES-F4: concurrent retries of batches with large replies timed out (partly fixed)

**Found by** the independent audit of retained replies. Thirty producers each repeated a batch with 200 replies of 100 KB. In
60 s, 188 attempts got status 504 and 4 succeeded. Fetches timed out too.

**Cause.** A regression of HTTP-F7's fix, since which a retry reads its replies in pages. The leader refuses pages while others
occupy its memory for responses, and refused reads have no order. One page that was refused for 5 s failed its batch, whose next
attempt started from the first page. Most of those replies were then dropped, because they exceeded the HTTP memory.

**Fix.** Once a reply has not fit a batch's memory, `ListFailedInputs.maxReplyBytes` makes the leader omit the replies of that
length or more. In four runs of the audit's case, all batches then succeeded, after 0, 0, 13 and 29 responses of 504.

**Failed attempt.** A small first page, and a queue per partition for the later ones, also fixed readers that need every reply. It
caused [RETRY-F1](RETRY-F1-serialized-retries.md), which needs far smaller replies, and was undone.

**Tests.** `RetainedReplyTest.repliesAboveTheLimitAreListedWithoutTheirBytes` and `ResponseSizeTest.batchOmitsTheRepliesThatExceedItsMemory`
cover the omission. `RetainedReplyTest.concurrentReadsComplete` is the expected failure for the rest.

**Cost.** The leader still reads omitted replies from its store.
