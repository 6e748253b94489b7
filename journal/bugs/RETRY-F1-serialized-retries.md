# RETRY-F1: retries of ordinary batches waited for each other

- **Found by** the independent audit of the fix of REPLIES-F4. 200 producers each repeated a batch with 100 replies of 200 bytes. With fsyncs of 20 ms and a client timeout of 10 s, 72 succeeded in 66 s. Before that fix, all took 1.2 s.
- **Cause:** the fix ended a first page at 16 KiB, and read later pages one at a time per partition. Each read waits for a commit, and the reads of abandoned requests stayed in the queue.
- **Fix:** the queue and the small first page are undone. The slowest retry of the audit's case then took 0.7 s.
- **Test:** `RetainedReplyTest.concurrentReadsOfSmallRepliesDoNotWaitForEachOther`. Its first version passed with the bug, because eight partitions kept each page small. Its second failed with the fix too, because it shared the other tests' small memory, and so showed REPLIES-F4.
- **Cost:** REPLIES-F4 is open again for readers that need every large reply.
