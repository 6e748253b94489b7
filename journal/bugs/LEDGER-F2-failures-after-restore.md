# LEDGER-F2: a resend after a restore counted dead letters as accepted

**Found.** By the independent history audit. After one copyset was restored, `dockslip submit` reported 58 of 114 dead letters.

**Cause.** A regression of CLUSTER-F1's fix, which lowered the resume position. An intact partition has deleted the outcomes up to its own, higher position, so the client answers those as `ACCEPTED`. The scan for earlier failures ended at the resume position.

**Fix.** The scan ends at each partition's own position. `submit` and HTTP batches prefer its result to `ACCEPTED`.

**Test.** `ResumePositionTest.earlierFailuresIncludeThoseAboveARewoundResumePosition`.

**Cost.** A resend from position 0 now reads the dead letters too.
