# MIXED-F13: a source reported a truncation after a rollback

**Found by** the independent upgrade audit. The connector was rolled back to `3f50a6f`, the broker restarted, and after the next
upgrade the source stopped although Kafka had every record. The fix of [KAFKA-F9](KAFKA-F9-truncation.md) caused that.

**Cause.** The old release advances the offset, and not the leader epoch. To Kafka, that pair looks like a truncation.

**Fix.** Every instance opens the claim, which raises its epoch by 1. This release counts its own openings first, so an epoch above
the count reveals another release. The source then adopts the current leader epochs, as it does after an upgrade.

**Rejected.** A marker of a clean stop, which misses a rollback after a kill. Storing a bound on the offsets with each poll, which
adds a write to every poll.

**Test.** `SourceTruncationTest.continuesAfterReleaseWithoutLeaderEpochsHasReadNewEpoch`.

**Cost and limits.** One more producer per source. A truncation before or during the rollback is found only if the log is still
shorter. The false report remains possible after a restore during the rollback, or if an earlier start failed between counting and
opening; `--skip-truncation-check` continues past it.
