# SHUTDOWN-F3: later shutdowns of peers extend a shutdown

**Found by** the independent shutdown audit. With calls of 9 s, a timeout of 10 s and SIGTERMs 7 s apart, the first node
exited after 24 s. The bound of MEMBER-7 is 13 s. This is a regression from 9bab29d9; an earlier build took 13.4 s.

**Cause.** `GracefulShutdown.hasTimedOut` ignores the node's own deadline while any member reports a pending handover, whatever
that member waits for. The wait does preserve a quorum.

**Fix.** A node waits for any reporting peer only until its own deadline. Beyond that, it waits for a peer whose reports started within
2 s of its own shutdown, and whose partitions still commit. That is the burst of AUDIT-F5, whose results would otherwise be lost.

**Test.** `ShutdownDeadlineTest.laterShutdownsOfPeersDoNotExtendTheDeadline`.

**Cost.** As in 3f50a6f, a node that is signalled long after a majority of its replicas can lose its quorum with calls in flight.
