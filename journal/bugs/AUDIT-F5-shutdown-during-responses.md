# AUDIT-F5: a shutdown made answered at-most-once calls unknown

**Found by** the independent audit that checked a record of requests against the promises. A leader got SIGTERM while 1,000 calls
were answered with 900 KB each, on peer links of 60 MB/s. Over 200 at-most-once calls ended unknown, and others were repeated.

**Cause.** The server exited after the longest timeout plus 3 s, although responses still waited for memory or for their commit.
A handover also allowed only 2 s for all of its last results.

**Fix.** `GracefulShutdown` now owns the deadline, and extends it while results commit at most 3 s apart. A node that stops with
such a peer waits for it. An overdue node stops reporting, so nodes that cannot commit do not wait for each other. A handover's 2 s
start only once its own partition's results have committed, or have stopped committing.

**The time bound.** Both promises cannot hold here: 900 MB take 15 s on such a link, and the bound is 13 s. The size of a response
is unknown until it arrives. Keeping both would need a limit on concurrency that assumes 1 MiB for every response and a minimum
bandwidth. The results were given precedence over the bound.

**The late exit.** After its handover, the node took up to 29 s more to exit. Thread dumps showed it in RocksDB's
`abortAllCompactions`. In an experiment with rows of 900 KB at 10 MiB/s, a manual compaction stopped within 0.2 s, but an automatic
one took 7.6 s. Closing now lifts the throttling first. `cancelAllBackgroundWork` was as quick, but makes concurrent operations fail.

**Tests.** `ShutdownDeadlineTest`; `DiskSpaceTest.abortLiftsTheThrottlingOfCompactions`.

**Expected failure.** `ShutdownDeadlineTest.shutdownDuringABurstKeepsBothItsResultsAndItsDeadline` shows the exceeded bound.

**Cost.** Such a shutdown takes as long as the replication of its responses. A supervisor that kills the node earlier causes a failover.
