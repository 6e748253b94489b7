# APP-F3: an application's shutdown hook runs while its node serves

Found by the independent application audit. With a hook that closes pools, as Spring Boot's does, a rolling restart paused keys and
made at-most-once calls unknown.

**Cause.** The node drained in a shutdown hook, and the JVM starts all hooks at once.

**Fix.** `TerminationSignals` handles SIGTERM, SIGINT and SIGHUP: it closes the node, and then exits with the usual
status. Rewriting `addShutdownHook` was rejected, because it would miss hooks that the JDK or reflection adds.

**Test.** `SharedProcessTest.shutdownHookOfApplicationRunsAfterTheNodeHasStopped`.

**Cost.** The server needs `sun.misc.Signal`. The hooks' time now adds to that of the drain.
