# LIMIT-F11, RECORD2-F2: a planned stop counted as a crash

**Found by** two model testers, on real nodes. After SIGTERM of a node that had served one HTTP event, all timers were 3 s late and 298 of 300 firings were incomplete.
A client that closed during a split or a handover had the same effect.

**Cause.** A node never closed its HTTP API's client. A closing client made one attempt per connected route, and the leader answered before the commit.

**Fix.** `ClientRegistration` repeats the removal across changes of leader and splits until it has committed, for at most 5 s. It gives up on a partition at once if the
connections to half of its replicas have failed. After its handover, a node closes its HTTP listener, waits up to 2 s for the inputs of its last requests, and closes that client.

**Cost.** Closing a client that has submitted takes a commit instead of no time. When all nodes stop, the last ones have no majority, and still count as crashed after the restart.

**Tests.** `ClientPopulationTest.clientsThatCloseDuringAChangeOfLeaderHoldNothing`, and `HttpTimerOrderTest.nodeThatStopsOnSigtermDelaysNoTimer` (server). The real restart
now has 7 incomplete firings of 300, from its handovers.
