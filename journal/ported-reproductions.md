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

## The run at `ee7f2c35`

That commit has the redesigned scheduler, log, rows and codecs. The 18 cases above were left out, and the other 158 ran once, four at a time, at a
load average of 15 to 160 on 32 cores. 152 passed. So of the 167 cases that passed at `57d229ee`, 150 pass and 17 are ported.
STORAGE-F1 `snapshot-on-leader-equal-settings` and CLOSED-PRODUCER did not pass there, and do now.

The other six did not pass at `57d229ee` either:

| case | result | cause | covered by |
| --- | --- | --- | --- |
| CLIENT-F17 | reports its bug | The case is wrong: it expects that 1 is refused for a `Month` | `EventDecodingTest` |
| K4 | harness error | It waits for readiness after damaging one replica's log and killing another. The damaged replica no longer votes | `LogTailDamageTest` |
| K9 | harness error | It waits for readiness after rolling back one disk and emptying another, which is the loss of a majority | `DiskLossTest.rolledBackPeerStartsNoRecoveryOnAnIntactNode` |
| LEADS-F18 | harness error | It expects 200 for an event after the deletion, which is now a dead letter | `FreightRulesTest.eventsAfterDeletionBecomeDeadLetters` |
| KAFKA-F4 | harness error | It needs a paused writer inside its transaction, which PostgreSQL now ends after 5 s | `ShipmentUpdateWriterTest.blockedTransactionDoesNotStopOtherPartitions` |
| OVERLOAD-COLLAPSE | reports its bug | No collapse: it processed 60,012 events/s of the 54,375 offered. But timers were up to 5.6 s late, in a window in which the goodput halved at a load average of 75 | It passed on 16 cores at `fc9cc94f`: 214,322 of 214,777 events/s, with timers up to 127 ms late |

The causes of K4 and K9 are from reading the cases; their nodes' logs were not kept.
