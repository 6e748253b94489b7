# SOURCE-F3: complete firings after a source's pause

**Found by** the independent audit: after SIGSTOP of the connector for 6 s, 3 of 400 firings were complete with unread records.

**Cause.** "Caught up" has no time. The resumed client answered the partitions' queries before its source had fetched again.

**Fix.** A client with a source treats a gap of over 1 s in its own loop like a blocked caller, which lowers the watermark to the gap's start for 3 s.
Reporting the time of the last fetch instead would have made nearly every firing incomplete.

**Limit.** A first fetch that takes over 3 s counts like an unreachable broker, whose records are not seen as unread. [CONN-F4](CONN-F4-stalled-source.md)'s fix has ended that.

**Test.** `BufferedInputTest.sourceThatResumesFromAPauseLeavesFiringsIncompleteUntilItCanHaveFetched`.
