# BACKUP-F7: a second restore accepted a replaced jar

- **Found by** a model tester of backups. After `deploy` and a restore, the next restore ran the earlier jar.
- **Cause:** a restored cluster has no deployment, so its timeline recorded no version.
- **Fix:** a timeline without a record has the version of its source (`ActiveVersions`), which a restore into another archive copies. Its nodes then record their configured version, which outlasts the source's expiry and follows a change of `application.jar`.
- **Cost and limits:** a few requests per start of a node.
- **Test:** `ArchiveDamageTest.restoredTimelineHasItsSourcesVersionUntilItsNodesRecordTheirs`.
