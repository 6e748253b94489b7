# UPGRADE-F16: a redrive ran the failing version

Found by the independent upgrade audit. An invocation that was skipped during its retries ran the old jar
again when redriven.

**Cause.** Only a pause or a dead letter released the version pin.

**Fix.** A skip releases it too, unless a failure has already paused the key.

**Test.** `UnreplayedCallTest.redriveOfAnInvocationThatWasSkippedDuringItsRetriesRunsTheCurrentVersion`.

**Cost and limits.** None known.
