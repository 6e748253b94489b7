# VALUES-F4: an idle source did not notice a restore

**Found by** the independent connector audit, by reading. The records that a restore had lost were resent only after the topic's next record.

**Cause.** A restore fences the source's producers, but an idle producer sends no request.

**Fix.** Every 5 s, the source calls `Producer.checkNotFenced` on one producer, and handles a failure like that of a submission.

**Rejected.** `advancePosition`, which asks only one partition, and so misses the restore of others.

**Test.** `SourceRestoreTest.idleSourceNoticesRestore`.

**Cost.** One request per source and Dockslip partition every 5 s.
