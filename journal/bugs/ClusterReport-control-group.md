# The control group was never listed as under-replicated

Found by a review of the code. An operator who waits for an empty list could replace the disks of two of its
three replicas.

**Cause.** `ClusterReport` filtered only the partitions.

**Fix.** The JSON list includes id 65535, so that scripts which follow the runbook wait for it. The text and
the console name the control group.

**Test.** `OperatorListingTest.controlGroupIsListedAsUnderReplicated`.

**Cost and limits.** The list can hold an id that `partitions` lacks.
