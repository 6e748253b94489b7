# CONNECT-F3, in the client: a lossless restore lowered a first position to 0

**Found.** By the independent audit of the connectors. It was a regression from the fix of CLUSTER-F1: a
source with `start = latest` then read its whole topic.

**Cause.** `advancePosition` waited only for the name's partition, and a recovered partition that had not been
told limits the resume position to 0.

**Fix.** A name's first `advancePosition` waits for all partitions.

**Test.** `ResumePositionTest.restoreKeepsTheFirstPositionThatANameHasStored`.

**Attempts and cost.** Doing so for every position would add a write per partition to each HTTP batch. A later
position that is lowered only causes a resend. A backup of `3f50a6f` lacks the writes, so a source must not
rely on them.
