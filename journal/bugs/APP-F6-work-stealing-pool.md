# APP-F6: the stop of a ForkJoinPool thread halts the node

Found by the independent application audit. One input whose task filled the heap on a work-stealing pool ended two of three nodes.

**Cause.** The handler of uncaught errors recognized an application's thread by its context class loader, and a
`ForkJoinPool` gives its threads the system's.

**Fix.** The guard's errors have their own type, and never halt the node. Neither does an error on a work-stealing or virtual
thread, of which the node has none, or on a thread with a child of the application's loader.

The same cause gave parallel streams the server's context class loader. `ClassRewriter` now makes such a thread adopt the
caller's loader before a call that may use it. A pool's thread can serve several versions, so a thread factory would not do.

**Tests.** `SharedProcessTest.outOfMemoryErrorInWorkStealingPoolLeavesTheNodeRunning` and
`ApplicationLoadingTest.workStealingThreadHasTheLoaderOfTheApplication`.

**Cost.** A type check before each such call, and a stack walk on a pool's thread.
