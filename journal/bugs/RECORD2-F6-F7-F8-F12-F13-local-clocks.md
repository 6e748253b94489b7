# RECORD2-F6, F7, F8, F12 and F13: decisions by one machine's clock

- **Found by** a model tester of recorded histories. One wrong clock stopped the purge (F6), hid the archive's lag (F7), moved a `Retry-After` date (F8), let `restore` supersede a running cluster (F12), or held calls for minutes (F13).
- **Cause:** the first four read the local wall clock. F13 turned wide clock bounds into a monotonic delay once.
- **Fix:** the purge measures with the monotonic clock, and treats a stored time in the future as due. `ArchiveLag` uses the majority's time, with the monotonic time since the last progress as a floor. A date counts from the response's `Date`, or else the majority's time. `restore` always watches for twelve upload intervals. A resumed call's retry time is compared with the bounds every second. `WallClockTest` lists each remaining reader of the wall clock with its reason, and fails for a new one.
- **Cost and limits:** a restore into the same archive takes 12 s longer if the cluster stopped long ago. A node's downtime is still measured by its own clock, which can only move one purge cycle.
- **Test:** `WrongClockTest`, `ArchiveClockTest.lagIsReportedByALeaderWithAWrongClock`, `RetryAfterTest`, `RetryDelayTest.passedRetryTimeIsNoticedOnceASlowClockIsOutvoted`.
