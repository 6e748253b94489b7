# A new leader reported a timer lag without any timer

**Found by** `PurgeTest.removedKeyTypeIsPurgedWithEverythingThatItsKeysHold`, when [the write schedule](../write-schedule.md) shifted its timing. It reads the status 3 s after a failover, which is when the partition returns to its preferred leader.

**Symptom.** `timerLagMillis` was 2 on a partition without timers. No timer fired wrongly.

**Cause.** Until its first scan, `TimerIndex`'s current cursor knows only a lower bound, the time at which it was opened. That scan waits for the event loop's next tick, while the partition's time advances.

**Fix.** The status reads the cursor's next hint if that bound is in the past. It costs one seek, and only then. The test above fails without it.
