# MIXED-F9: the resume position was 0 after a rolling upgrade

**Found.** By the independent audit of mixed releases. It was a regression from the fix of CLUSTER-F1, in a
cluster that had once been restored.

**Cause.** An upgraded leader stored a first epoch for an opening of format 2. Old leaders stored settled
positions without their epoch, so those seemed to predate the recovery.

**Fix.** Only `OpenNamedProducer` stores a first epoch.

**Test.** `EarlierRecoveryTest`.
