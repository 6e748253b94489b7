# RECOVER-F9: `trust-data-directory` undid `force-recover`

- **Found by** the independent recovery audit, as a lead. After both commands in that order, a copy waited for the lost nodes.
- **Cause:** the second command replaced the hard state, with its lost ids.
- **Fix:** it keeps them. Lost ids that come from a backup are dropped, because those nodes may have newer data by now. To tell the two apart, `force-recover` stores that the directory is a copy, as a start does.
- **Tests:** `SoleCopyTest.trustAfterAForcedRecoveryKeepsTheLostNodes` and `lostNodesInABackupAreNotExcludedFromALaterRestore`.
- **Cost and limits:** a block-level snapshot from between `force-recover` and the election keeps its lost ids.
