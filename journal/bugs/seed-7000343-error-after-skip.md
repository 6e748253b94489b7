# A skipped failure stayed as the error of its key

Found by the simulator, at seed 7000343. A key that only an unresolved call still paused showed the error of
an invocation that had been skipped, as in UPGRADE-F8.

**Cause.** A record clears the key's error only if the key is no longer paused.

**Fix.** A skip replaces the error with that of the first unresolved call.

**Test.** `PauseErrorTest.skipLeavesOnlyTheErrorOfTheUnresolvedCall`.

**Cost and limits.** None known.

The checker `FailuresHaveCause` did not know the wording for a key's next unresolved call, and failed 3 of 1,200 new seeds (5010, 5743
and 6058). It now accepts it after a call of the same key has reached its deadline.
