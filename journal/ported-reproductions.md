# Reproductions that format 4 made inapplicable

The scripted reproductions of earlier bugs run against a distribution. These use a command or a behavior that is gone, so
their checks now live in the project's tests.

| case | why | test |
| --- | --- | --- |
| CLUSTER-F2 | `force-recover` | `RestoreTest.recoveryContinuesFromTheNewestSurvivor`, `recoveryKeepsTheOnlyCopyIfTheOtherSurvivorIsEmpty` |
| CLUSTER-F3, F9, F11 | `trust-data-directory`, `force-recover` | `StaleCopyTest` |
| CLUSTER-F8 | the same | `ClusterOperationsTest.clientAdoptsARestoredPlacement` |
| CLUSTER-F1, F4, F5, LEADS-F1 | the same | `ResumePositionTest`, `RecoveredMessageTest`, `RestoreTest`, `SourceRestoreTest` |
| UPGRADE-F4 | the same | `RestoredBackupTest.journalNamesTheSourcePartitionOfAMessageAfterARestore` |
| UPGRADE-F16 | skips after a successful call | `UnreplayedCallTest.redriveOfAnInvocationThatWasSkippedDuringItsRetriesRunsTheCurrentVersion` |
| CLIENT-F1 `reopened-name` | its set-up fills the backlog from one key, which `57d229ee` allowed only before it reached format 3 | `ProducerNotificationTest.fencedInstanceIgnoresTheOutcomeOfItsSuccessorsInput` |

The cases that send an operator's command over HTTP as their set-up run unchanged with `If-Match: *`.
