# A `start = latest` source replayed its topic into a cluster that was founded again

Found by a model tester, as a regression from the fix of SINK-F1. A cluster was emptied and founded again with the same id. Its source applied all 100 records that the earlier cluster had handled, which repeats their outside calls. `103c1311` applied none.

**Cause.** The consumer group's name has the cluster's id, so the first run took the earlier cluster's group for the trace of a run that a restore had lost.

**Fix.** A first run reads the group only if the cluster's timeline is not 0. Each restore and recovery starts a new timeline.

**Test.** `SourceRestoreTest.firstRunIgnoresTheGroupUnlessTheClusterWasRestored`. The two tests of SINK-F1 had modeled a restore on a cluster without one, and now run on a recovered cluster, with the same assertions.

**Limits.** A cluster that is founded again, and restored or recovered before its source's first run, still starts where the earlier cluster's source did.
