# REPLIES-F4: concurrent retries of batches with large replies timed out

**Found by** the independent tester of retained replies. Thirty producers each repeated a batch with 200 replies of 100 KB. In
60 s, 188 attempts got status 504 and 4 succeeded. Fetches timed out too.

**Cause.** A regression of HTTP-F7's fix, since which a retry reads its replies in pages. The leader refuses pages while others
occupy its memory for responses, and refused reads have no order. One page that was refused for 5 s failed its batch, whose next
attempt started from the first page. Most of those replies were then dropped, because they exceeded the HTTP memory.

**Fix.** A first page has at most 16 KiB of replies. A client reads second pages, and those after a large one, one at a time per
partition (`OutcomePageQueue`), and a page's timeout starts when it is sent. Once a reply has not fit a batch's memory,
`ListFailedInputs.maxReplyBytes` makes the leader omit the replies of that length or more.

**Tests.** `RetainedReplyTest.concurrentReadsComplete` failed before. The other tests of that class and
`ResponseSizeTest.batchOmitsTheRepliesThatExceedItsMemory` cover the queue's failures and the omission.

**Attempts and cost.** Queueing every page was rejected: after a failover, each small retry would wait one commit for every
earlier one. A retry with more than 16 KiB of replies on a partition takes one more request there. If a queued page times out,
those behind it fail too. The leader still reads omitted replies from its store.
