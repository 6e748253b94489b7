# UPGRADE-F9: `replay` reported differences for an unchanged jar

Found by the independent upgrade audit. After the upgrade from format 1, 20 of 20 keys differed.

**Cause.** A removal from an empty map is recorded only once the key has a row of its own. A large value gave
it one in format 1, and no longer does.

**Fix.** The comparison omits deletions of rows that the key cannot have had. That also covers `deleteKey`.

**Test.** `TimerReplayTest.replayIgnoresTheClearingOfAnEmptyMap`.

**Cost and limits.** None known.
