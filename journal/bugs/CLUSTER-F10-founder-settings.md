# CLUSTER-F10: founders with different settings both led

Found by the independent cluster audit. With `cluster.replicas = 1` in one of three files, four partitions
had two leaders, and a crash lost acknowledged events.

**Cause.** Each founder derived placement version 1 from its own file, and peers compared only versions.

**Fix.** A founder that has never run a replica acts as a node without a placement, and sends its own as a
proposal with each request for one. It uses the proposal once a majority of the founders has sent the same, or
a node that already runs has. If a running node sends another, it exits and names both settings
(`FoundingQuorum`). Earlier releases ignore the proposal and answer as usual, so no format changes.

**Other attempts.** The first fix compared the founders when version 2 arrived. Until then both sides accepted
input, and the wrong side could win the control group. A check in the handshake alone misses a replica that is
its own majority.

**Test.** `ClusterBootstrapTest.foundersWithDifferentSettingsDoNotBothRun`.

**Cost and limits.** A new cluster first serves when a majority of all founders has started, not only of one
copyset.

**A wrong step.** A waiting founder first counted as recovering. In simulator seed 100, the fault injector took
the end of that wait for the end of a rollback's repair, and emptied a second disk. It no longer counts.
