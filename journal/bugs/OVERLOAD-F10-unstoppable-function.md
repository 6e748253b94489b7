# OVERLOAD-F10: one call that looped inside the JDK blocked its service

Found by the independent overload audit. One call backtracked in a regular expression, and only 59 of 120 trivial
calls ended.

**Cause.** The stop reached no poll, so the attempt never reported its violation. Each retry kept one more thread
and one more permit of `CpuLimiter`.

**Fix.** A retry does not start while an earlier attempt of its call runs with a violation. It reports that
violation, so the call ends like one that loops in application code. Up to 16 such threads per core do not count
against the permits.

Rejected by reasoning: a limit of two running attempts per call would never retry a call whose attempts only block.

**Test.** `FunctionRunnerTest.callIsNotRepeatedWhileAnAttemptIgnoresItsStop`.

**Cost and limits.** The attempts that started before the stop, usually two, compute until the node restarts.
