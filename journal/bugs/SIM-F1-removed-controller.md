# SIM-F1: a node reported to a removed controller for good

**Found by** the simulator, with seed 1325846 of `e8d22d81`: a move had ended in its Raft group, but never in the placement.

**Cause.** A node sends its reports to the last controller that it has heard of, for as long as that link is established. A former controller answers with
a hint to its successor. In that seed, the controller was drained and removed within one report interval. Its process kept running, and
messages of a removed node are ignored, so the hint never took effect. The node's moves never ended, and it would have been declared dead.

**Fix.** A node forgets a controller that its placement lists as removed, and asks the control group again.

**Rejected.** Forgetting every controller outside the control group: the hint can be newer than the node's placement.

**Test.** `ClusterMembershipTest.nodeThatHasMissedTheRemovalOfItsControllerReportsToTheNext` fails without the fix. The seed passes on `e8d22d81` with only this change.
On real processes, an independent audit's paused node stayed dead in 2 of 2 runs without the fix, and in none with it.

**Cost.** One look-up per report.
