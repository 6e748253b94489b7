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

**Second attempt, not adopted.** In [this experiment](../../experiments/waiting-reads/README.md), a read that the leader would refuse waits there for up to 1 s, in order.
Unlike the first queue, it delays no read while memory is free. On three nodes of a heavily loaded machine, 60 producers each repeated a batch with 200 replies of 100 KB. The builds alternated, with three rounds per run:

| build | responses of 503 per round | slowest batch, in seconds |
| --- | --- | --- |
| Without the queue | 4, 54, 40; 0, 2, 0 | 10.2, 28.2, 18.4; 8.6, 9.0, 7.8 |
| With it | 0, 0, 1; 0, 0, 0 | 9.6, 8.8, 10.5; 8.7, 8.3, 7.1 |

A compiler shared the cores during the first run without the queue, so the gain is uncertain. `BackpressureTest`'s large read is answered, but `concurrentReadsComplete` still times out, also with a wait of 4 s.
A request has no deadline, so under lasting overload the queue may serve reads whose clients have given up, as in RETRY-F1. That was not measured. Neither were stalled HTTP readers, whose memory is not the leader's.

**Tests.** `RetainedReplyTest.repliesAboveTheLimitAreListedWithoutTheirBytes` and `ResponseSizeTest.batchOmitsTheRepliesThatExceedItsMemory`
cover the omission. `RetainedReplyTest.concurrentReadsComplete` is the expected failure for the rest.

**Cost.** The leader still reads omitted replies from its store.
