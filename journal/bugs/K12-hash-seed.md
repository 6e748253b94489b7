# K12: clients could compute the row index's hash seed

Found by a review of the code. A producer could choose keys that collide.

**Cause.** The seed derived from the cluster id, so that all replicas list their rows in one order.

**Fix.** Each node has a random seed in `hash-seed`. Only the purge of a key type used the common order; it
now starts its scan again on another leader, also of the previous release.

**Test.** `ClusterBootstrapTest.hashSeedIsIndependentOfTheClusterId` and
`ClusterOperationsTest.purgeOfAKeyTypeStartsItsScanAgainOnAnotherLeader`.

**Cost and limits.** The first start with this release, or after a rollback, rewrites the node's rows; the
time was not measured. A node with less free space than its state store keeps the derived seed, warns, and
tries again at its next start.
