# CLIENT-F18, CLUSTER-F8: a client kept an obsolete placement

**Found.** By the independent client and cluster audits. After a change of address or a restore, a running
client never reached some partitions.

**Cause.** The client adopted only a higher placement version. Each node applies its own member settings to
the same version, and a restore lowers it.

**Fix.** A failed link tries any other address that a node reports under the same version. If no connected
node has had the client's placement for three checks, a second apart, the client adopts the newest one of a
node that knows a leader.

**Test.** `RoutingTest.followsAnAddressThatOnlySomeNodesReport`,
`adoptsAddressesThatAllNodesReportUnderTheSameVersion`,
`adoptsALowerPlacementVersionOnlyOnceNoNodeHasTheHigherOne`.

**Attempts and cost.** Comparing recovery ids would not cover a new founding. A client that reaches only a
lagging node may use its older placement until it reaches another.
