# SHUTDOWN-F4: a compaction that starts as the store closes delays the exit

**Found by** the independent shutdown audit. A node exited 23 s and 35 s after it had closed its links, against MEMBER-7. In
the second run, thread dumps showed `abortAllCompactions`, while a compaction of 490 MB ran to its end, at 12 MB/s at first.

**Cause, inferred from the rates.** The rate limiter has `autoTune`, and drops to a twentieth at the first request after an idle
time. That undoes `raiseCompactionRate` in `Database.abortCompactions`.

**Fix.** `RocksDbOptions.runAtMaxCompactionRate` raises the rate every 5 ms until the abort returns. The other callers of
`raiseCompactionRate` are unchanged: the wait of a checkpoint already repeats it, and the rest promise no duration.

**Test.** `DiskSpaceTest.abortLiftsAThrottlingThatStartsAfterIt` lowers the rate during the abort, as the tuning does.

**Cost.** None. RocksDB still notices the abort late with large rows, but runs at up to 256 MiB/s until then.
