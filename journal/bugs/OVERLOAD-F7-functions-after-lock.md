# OVERLOAD-F7: functions that had waited for a lock all computed at once

Found by the independent overload audit; a regression. 1,500 functions waited for one token refresh and then
computed for 1 s each. Timers were 13 s late, there were 42 elections, and at-most-once calls ended unsent.

**Cause.** The permit of a function that waits for a lock stops counting, so all others started. Each then
resumed without asking, because the node's threads might have queued behind it.

**Fix.** If its permit has stopped counting and its stack shows a lock of the application, the function waits for
a new permit, ahead of all others. Locks in `java.util` belong to their callers. Those of the node, and others of
the JDK, are still taken at once. A function in native code cannot be delayed when it returns, so only 16 of
those per core stop counting.

Rejected by reasoning: a bound on the functions that wait for locks misses those that sleep first, and lets one
hanging owner block the service. Sharing the cores among all of them makes all time out.

**Test.** `FunctionRunnerTest.functionsWaitForCoresAfterAMonitor` and `functionsWaitForCoresAfterAReentrantLock`.

**Cost and limits.** A handler that queues for the same lock behind such functions waits for them, as in the last
release. An embedded node whose application shares its class loader treats all locks as its own.
