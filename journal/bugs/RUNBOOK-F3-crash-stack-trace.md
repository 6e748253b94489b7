# RUNBOOK-F3: the log has the wrong stack trace after a native crash

- **Found by** the independent audit of the runbook. The quarantine's log entry had the frames of `ResourceGuard.sampleForever`, and none of the application. `3f50a6f` does the same.
- **Cause:** `ObservedCallback` creates the violation's `Error` on the sampler's thread. A stopped thread fills in its own frames when it throws the error, but a crashed one never does.
- **Fix:** that error has no frames. `CrashReport` logs the native and Java frames from the JVM's report, with its path, in a separate entry. The quarantine does not wait for them.
- **Rejected without a trial:** `Thread.getStackTrace`, which needs a handshake with a thread that may have crashed inside the JVM. Waiting for the frames before the quarantine, which has only about a second to commit.
- **Test:** the four crash cases of `ContainmentTest.inputIsQuarantined` failed without the fix.
- **Not changed:** by the code, a run that fills the heap inside one call of the JDK can also be quarantined with the sampler's frames, because it has not thrown the error yet. This was not reproduced.
- **Cost:** none before a crash.
