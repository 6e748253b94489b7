# `dockslip_circuit_open` stayed 1 without any call

Found by a review of the code. After its calls had moved to another leader, a node reported an open circuit
for good.

**Cause.** Only an answer reset the count of failures.

**Fix.** The metric is 0 once the node has no call to the service, and its last failure is a minute old.

**Test.** `ServiceQueueTest.circuitIsNotReportedAsOpenLongAfterItsLastCall`.

**Cost and limits.** None known. The limit on attempts is unchanged.
