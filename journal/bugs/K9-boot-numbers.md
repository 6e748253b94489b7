# K9: a rolled-back peer started a needless recovery on an intact node

- **Known from** [disk loss](../disk-loss.md), and reproduced by the independent history audit: the node was not ready after 40 s.
- **Cause:** after a loss, a node numbered its boot above those that its peers reported. A peer that was rolled back later could remember a higher one.
- **Fix:** the first boot on an empty, copied or rolled-back disk is numbered by the wall clock in milliseconds. `trust-data-directory` advances its number in steps of 99 days if the copy has a higher one.
- **Failed attempt:** the first version also numbered a founder's first boot by the clock. A snapshot from before that boot then outdated what the peers remembered, and voted. The simulator found it before it landed.
- **Tests:** `DiskLossTest.rolledBackPeerStartsNoRecoveryOnAnIntactNode` and `rollbackToBeforeTheFirstBootIsDetected`.
- **Cost and limits:** boot numbers take six bytes. If the clock has gone back past an earlier loss, the former behavior remains.
