# CI-F2: the log's cache retained discarded entries, and the heap check failed on a fast machine

**Found by** CI. Three short scenarios grew their heap by 41 to 42 MiB, against limits of 36 to 38. One earlier
local run had failed by 1 MiB, and was left unexplained. That was a mistake.

**Wrong guess.** We suspected a leak in the new fixes. On one machine and at the same time, three scenarios grew by
26, 26 and 28 MiB at `3f50a6f`, and by 25, 27 and 27 MiB with the fixes.

**Cause.** A class histogram showed up to 41,000 log records. `EntryCache` kept 32 MiB of entries, although the
scenarios' log retains 8 MiB, so most were entries that the log had discarded and nobody could read. The check allowed
32 MiB for the cache and everything else, which is 10 MiB. It passed only while the cache was not full. A machine that
commits more often writes more, smaller entries for the same inputs, and fills it.

**Fix.** The cache holds at most `log.retention`. All 16 short scenarios then grew by 11 to 18 MiB.

That alone would have left the check 24 MiB of slack, so it is now stricter: 24 MiB instead of 32 in a short run, and
without the 32 bytes per input that `0b320af` had added in every run.

**Rejected.** Raising the limit, or configuring a smaller cache in the scenarios: both change a failing fault test.

**Test.** `LogCacheTest`, which fails without the fix.

**Cost.** None with the default settings, where the retention is 128 times the cache.
