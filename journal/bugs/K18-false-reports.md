# K18: false reports of `replay` and the console

Found by a review at format 1. After a state migration, `replay` reported a difference for a right jar as for
a wrong one. The console showed Healthy for 16 s while its node hung.

**Cause.** Replay compared values of different versions byte for byte. The console kept its last data until a
request timed out.

**Fix.** `StateMigrations` passes each recorded value through the replayed jar's migrations before the
comparison. The console marks data as stale after 3 s without an answer, and shows "Health unknown".

**Test.** `MixedDeploymentTest.replayAcceptsACorrectStateMigration`, `replayReportsAWrongStateMigration` and
`ConsoleTest.overviewIsNotHealthyWhileItsNodeHangs`.

**Cost and limits.** A rollback after `migrateTo` still pauses the migrated keys, with their data intact; a
staged rollback would be a feature. The console lists the first 100 dead letters, and says so.
