# ARCHIVE-F8: a late replica reported as healthy at intervals

**Found.** By the review of the unlanded work, by reading. A test in virtual time confirmed it for a replica that applies
every entry 2 s late.

**Cause.** `CommitQueue` timed one target index at a time, and restarted at zero when that was reached. For ten ticks, the
replica was then in sync, and a candidate for the handover of a stopping or drained leader. A return to the preferred
leader was not affected, because it needs 3 s of health.

**Fix.** Each tick compares the applied index with the commit index of eleven ticks earlier.

**Test.** `ApplyLagTest`, which also requires that a delay of 400 ms never counts as lag.

**Cost.** A move needs its new and remaining replicas in sync. It now waits for as long as one of them lags, where it used to
proceed in such an interval.
