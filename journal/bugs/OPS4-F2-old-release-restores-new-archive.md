# OPS4-F2: an old release restored an archive of format 5

Found by a model tester. `restore` of `103c1311` exited 0, and its nodes crashed with "unknown Mode ordinal 3". The attempt left a timeline that made this release's plain `restore` fail too.

**Cause.** Segments had object version 1, whatever their entries held.

**Fix.** A leader writes segments with version 2 once its placement has format 5. The old release must read a stream's last segment to plan the latest point, so it refuses, with both versions, before it writes a plan.

A version on the timeline's object would have refused earlier, but also every point from before the upgrade, which is the only way back to the old release. Checkpoints keep version 1, because a segment always follows one.

**Limits.** A leader whose node learns of format 5 late writes version 1 until then; its next segment ends that. Archives that unreleased builds wrote at format 5 have version 1.

**Test.** `ArchiveVersionTest`.
