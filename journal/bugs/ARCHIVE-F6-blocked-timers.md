# ARCHIVE-F6: timers that were blocked in format 1 were missing from the lag

**Found.** By the review of the unlanded work, by reading. The changelog had admitted it.

**Cause.** A key gets its `BLOCKED_TIMER` row when its blocked due time changes. Format 1 had no such table, so a key that
stayed paused across the upgrade was neither in the timer lag nor in `key list-blocked-timers`.

**Fix.** `BlockedTimerBackfill` reads the runnable, paused and open keys, 64 per tick, and adds the missing rows. An optional
flag at the end of the header records its end. A leader of format 2 drops the flag, and the scan is then repeated.

**Test.** `BlockedTimerBackfillTest`, which deletes the rows of a current partition. It was not run on data of the first release.

**Cost.** One read of each busy key after an upgrade, and one byte in the header.
