# REPLIES-F6: a retried batch omitted the events that still wait

**Found by** the independent audit of retained replies. In a retry, a waiting or purged duplicate looked like one that was
processed without a reply. This is a remainder of HTTP-F7.

**Cause.** `InputResultRows.listReplies` selected only the rows with a reply. That also hid discarded dead letters.

**Fix.** It lists waiting and failed inputs too, which `Producer.readRetainedOutcomes` passes on. A recent dead letter now
arrives from two scans, so `failed_count` counts lines instead of reports.

**Tests.** `HttpApiTest.retriedBatchListsItsWaitingEvent` and `retriedBatchReportsItsPurgedEvent`.

**Attempts and cost.** No attempt failed, and nothing more is stored. A retry lists a waiting duplicate at once, and does not
wait for it. A purge is remembered as long as a reply: for at least 10 minutes after the batch.
