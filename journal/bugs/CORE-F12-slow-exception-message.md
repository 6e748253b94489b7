# CORE-F12: an exception's getMessage runs on the engine's thread

Suspected in a review, and reproduced by the independent core audit. A slow `getMessage` stalled the whole partition.

**Cause.** The log line of a pause printed the stack trace after the commit, under the partition's lock. The text of a
quarantine called `toString` there too.

**Fix.** The run formats both on its own thread, where the timeout applies.

**Test.** `QuarantineTest.onlyTheHandlersThreadCallsMethodsOfItsException`.

**Cost.** Each failed run that is not a dead letter formats its stack trace, even if a retry succeeds.
