# UPGRADE-F8: a resolved call left a false error

Found by the independent upgrade audit. A key that a failure had paused named a call that was already
resolved.

**Cause.** An unresolved call overwrote the key's one error.

**Fix.** The error of a failure stays, and its description mentions unresolved calls. Otherwise the error
names a call that is still unresolved.

**Test.** `PauseErrorTest`.

**Cost and limits.** None known.
