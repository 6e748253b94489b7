# APP-F2: a change of leader interrupts healthy runs

Found by the independent application audit. After a rolling restart or a failover, new keys on another node paused with
`ClosedChannelException` or `NoClassDefFoundError`.

**Cause.** The end of a term abandoned its runs, and the watchdog interrupted them at once. An interrupt closes a
shared `FileChannel`, and fails a class initializer for good. `key skip` and purges did the same.

**Fix.** An abandoned run frees its slot at once, but is interrupted only once it has used up `handlers.timeout`,
and never inside a class initializer.

**Tests.** `ThreadedWorkerSchedulerTest.abandonedRunIsNotInterruptedBeforeItsTimeout` and
`timeoutDoesNotInterruptClassInitializer`. `interruptsOnlyAbandonedRuns` now uses a timeout that has passed.

**Cost.** An abandoned run keeps its thread and memory until it returns or times out. The documented interrupt at
the timeout still closes a channel that the run uses then.
