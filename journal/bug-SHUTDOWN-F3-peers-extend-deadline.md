# SHUTDOWN-F3: later shutdowns of peers extend a shutdown (open)

**Found by** the independent shutdown tester. With calls of 9 s, a timeout of 10 s and SIGTERMs 7 s apart, the first node
exited after 24 s. The bound of MEMBER-7 is 13 s. This is a regression from 9bab29d9; an earlier build took 13.4 s.

**Cause.** `GracefulShutdown.hasTimedOut` ignores the node's own deadline while any member reports a pending handover, whatever
that member waits for. The wait does preserve a quorum.

**No fix was tried.**

**Expected failure.** `ShutdownDeadlineTest.laterShutdownsOfPeersDoNotExtendTheDeadline`. It passes without the second shutdown.
