# THROTTLE-F3: large failed calls leave the window slowly

**Found by** the independent audit of ARCHIVE-F4's fix. A healthy call waited 8 s behind 400 calls of 50 KB that got status 500,
and 10 to 26 s behind 600. It did not wait behind 100.

**Cause.** A call that fails before the budget of failing calls is full leaves the window only through
`CallQueues.saveAttempts`, once per second. That loop rewrites whole rows, ends at a full entry, and starts again with the same calls.

**Fix.** Every failed call is now marked or evicted in each pass, which writes nothing. Only the stores of their attempts end at a full entry.

**Test.** `FailingCallsTest.largeFailingCallsBeyondTheWindowDelayNoOtherCalls`.
