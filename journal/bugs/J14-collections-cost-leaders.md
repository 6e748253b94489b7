# J14: the collections of a full heap cost several leaders (partly fixed)

- **Found by** a model auditor, in the `poison` scenario on busy cores: a partition was unavailable for 7.9 s, and the key paused for three lost leaders.
- **Cause:** a collection outlasts the election timeout before the verdict commits, and the successor runs the input at once. If the allocating code cannot be stopped, as on a thread of the JDK, each such node went on collecting: one for 95 s, and no key paused within 150 s.
- **Fix:** `ThrashingDetector` ends a node that only collects, and [crash evidence](../crash-evidence.md) then names the input. The key paused after 44 s and two stops.
- **Cost:** a node that would have recovered after minutes of collections exits, and needs its supervisor.
- **Test:** `ThrashingDetectorTest`.
- **Open:** a verdict on a deposed leader is still lost, so a handler can cost three elections before its pause, and the short `poison` run still accepts that error (J47). `QuarantineTest.inputThatCrashesADeposedLeaderIsNotRunAgain` shows it. Not tried: sending such verdicts with the crash reports.
- **J47 was checked again.** Two short `poison` runs on shared cores paused the key with the allocation error, so they would have passed the strict check. That check was not restored, because the expected failure above still fails, and so would a run whose collection outlasts an election timeout.
  Crash reports alone would not restore it either: they hold only hashes, so the pause would lack the error, and the successor starts its run before the verdict exists.
