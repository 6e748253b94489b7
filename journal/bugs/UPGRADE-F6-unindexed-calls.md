# UPGRADE-F6: calls of format 1 were missing from lists

Found by the independent upgrade audit. After an upgrade with 6,000 open calls, the listing had 2,048 to
3,660, and `stop-call` did not find the others.

**Cause.** Such a call gets its index row and start time only in a window. The listing assumed that start
times ascend within a queue.

**Fix.** Lookups by key also scan the unindexed rows, until a scan finds none. The listing ends a queue early
only at a row with an origin. Indexing in the background was rejected, because answers stay wrong until it
ends.

**Test.** `CallRowFormatTest.findsTheCallsOfFormat1InEveryQueue` covers the lookups.

**Cost and limits.** While unindexed calls exist, each lookup by key scans its partition's old calls.

**Second cause.** After that fix, the default listing still had only 5,865 to 5,868 of the 6,000 calls. A call
that entered a window got the current time as its start, so the default minimum age hid it. Its start now
derives from its stored deadline and its service's idempotency window, and is never in the future.
`CallRowFormatTest.callOfFormat1KeepsItsAgeInAWindow` shows it.
