# LEASE-F2: two fixes were off for a `produce` token at format 2

**Found.** By the independent audit of the fixes for CLIENT-F20 and LEDGER-F1. With the token that `dockslip init` writes for producers, both bugs showed again.

**Cause.** That token could not learn the nodes' release, so the producer opened in the old way. It then sent no instance id for its whole life, even after the upgrade.

**Fix.** That of [LEDGER-F3](LEDGER-F3-unknown-release.md). A producer also starts to send its id once it sees format 3.

**Tests.** `FormatSupportTest` and `ResumePositionTest.instanceFromBeforeTheUpgradeCannotStoreItsPositionInALaterCluster`.

**Cost.** A new client's named producer that opened on upgraded nodes cannot use a node that is rolled back afterwards, and must be opened again.
