# CLOSE-F1: a closed client stayed registered

**Found.** By the independent audit. A node logged 30 of 40 closed clients as silent. Each made timers wait 3 s, and firings
incomplete for a minute.

**Cause.** `DockslipClient.close` queued the task that unregisters, and started Netty's shutdown at once. A loop that is shutting
down closes its channels before it runs its queued tasks, so the request had no connection.

**Fix.** `NettyEventLoop.close` starts the shutdown in a task, behind those that are queued. It waits for no response, so an
unreachable node does not delay it.

**Test.** `NettyNetworkTest.closingTheLoopRunsQueuedTasksBeforeItClosesConnections`. It closes the loop from a listener, where
the wrong order was certain.
