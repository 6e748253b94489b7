# UPGRADE-F15: an Error in a migration created dead letters

Found by the independent upgrade audit. A migration whose class failed to initialize sent events to the dead
letters.

**Cause.** `StateViews` caught only `RuntimeException`.

**Fix.** Every throwable from decoding state pauses the key.

**Test.** `UnreplayedCallTest.migrationThatThrowsAnErrorPausesTheKey`.

**Cost and limits.** None known.
