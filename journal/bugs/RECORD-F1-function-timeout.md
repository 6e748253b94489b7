# RECORD-F1: the timeout of a service function left its request open

Found by the independent audit of the record. With a function that read a socket without a timeout, 20 of 20
placed holds were journaled as refused, and 222 requests were in flight at a limit of 16.

**Cause.** The fix of CALLS-F9 and CALLS-F10 moved functions to platform threads. An interrupt closes a socket
only if a virtual thread blocks on it.

**Fix.** `CarrierThread` runs each attempt on a virtual thread whose scheduler is one platform thread. The
interrupt closes the socket, the operating system preempts the carrier, and the guard reads the carrier's
counters. Virtual threads that a function starts inherit that scheduler, which passes them to the default one.

Rejected: sampling which thread is mounted on the shared carriers misattributes allocations, which was CALLS-F9.
Keeping the slot until the function returns blocks a service for good, and does not help the next leader.
`--add-opens java.base/java.lang` would open that package to Jackson on nodes only.

**Test.** `ThreadedServiceTransportTest.timeoutClosesTheSocketOnWhichAFunctionBlocks`. Two tests of the earlier
fix asserted a platform thread; `allocationsOfAFunctionAreCountedOnItsCarrierAlone` replaces them.

**Cost and limits.** The constructor that takes a scheduler is internal to the JDK, and is reached through
`sun.misc.Unsafe`. Without it, functions run on the default scheduler, unmetered, and the node warns; no test
covers that mode. Throughput was not measured.
