# K13: a removed node kept full access

Found by a review of the code. Its certificate still opened peer links, and replaced a token on the client
port.

**Cause.** Nothing compared a certified id with the placement.

**Fix.** Peers close its links, ignore its placements, and send it only their own, so that it learns of its
removal. The client port refuses its certificate.

**Test.** `ClusterOperationsTest.peersRefuseARemovedNode` and `RemovedNodeTest`.

**Cost and limits.** It can still read the placement. Each node refuses it once it has learned of the removal.
