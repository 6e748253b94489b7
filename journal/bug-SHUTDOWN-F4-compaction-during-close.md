# SHUTDOWN-F4: a compaction that starts as the store closes delays the exit (open)

**Found by** the independent shutdown tester. A node exited 23 s and 35 s after it had closed its links, against MEMBER-7. In
the second run, thread dumps showed `abortAllCompactions`, while a compaction of 490 MB ran to its end, at 12 MB/s at first.

**Cause, inferred from the rates.** The rate limiter has `autoTune`, and drops to a twentieth at the first request after an idle
time. That undoes `raiseCompactionRate` in `Database.abortCompactions`. Raising the rate repeatedly until the abort returns may fix
it. The other callers of `raiseCompactionRate` may be affected too.

**No fix was tried.**

**No test yet.** The trigger is a race with RocksDB's native threads, and the limiter uses real time, so virtual time cannot show
it. No test was attempted in the time available.
