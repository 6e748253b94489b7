# CONN5-F2: a bulk load over one slow link timed out

**Found by** a model tester of the fix of [CONN4-F5](CONN4-F5-slow-links.md). With 300 kB/s to one of three nodes, `dockslip submit` failed after 340 of 700 events of 100 KB, although that link advanced.

**Cause.** The producer kept only the latest acceptance of all partitions. One from a fast node, of a batch that was sent after the waiting input was overdue, replaced the slow node's, which would have restarted the timeout.

**Fix.** It keeps the latest acceptance of each node, and any of them can restart the timeout. The same load completes in 89 s.

**Cost.** A connected but silent partition fails only once the slow link has delivered the batches that were sent before its input was overdue.

**Test.** `SlowClientLinkTest.bulkLoadDoesNotTimeOutBecauseAnotherNodeAcceptsLaterBatches`.
