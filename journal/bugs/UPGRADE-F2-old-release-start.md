# UPGRADE-F2: a refused start of the first release made a directory count as a copy

- **Found by** the independent upgrade audit. After an attempted rollback, 0 of 12 partitions served.
- **Cause:** the directory's fingerprint changed its meaning under log format 1. The first release opened the log, recorded `COPIED`, and only then refused the state store.
- **Fix:** the manifest gets log format 2, which earlier releases refuse before they write. That happens at once in a directory of the first release, and otherwise when the cluster reaches format 3.
- **Rejected:** writing format 2 always would prevent a rollback during a rolling upgrade.
- **Tests:** `WriteAheadLogFileTest.raisedVersionLocksOutTheFirstReleaseAndSurvivesAReopening`, and `RestoredBackupTest.logOfAnUpgradedClusterHasFormat2`.
- **Cost and limits:** a release of format 2 now names the log's version when it refuses such a directory. A directory that has only seen that release is still affected.
