# CONNECT-F2: a superseded first run moved its successor's offsets

**Found by** the independent connector audit. The first process of a `start = latest` source was paused while it opened its
producers. It resumed after a successor had run, and 485 of 1,100 records were never applied.

**Cause.** The only check of the claim also stored the topic's fingerprint, so a first run skipped it. The stale process opened
producers with new epochs, and stored the topic's current end in them.

**Fix.** The claim is checked without storing anything, before each opening and after the last. A successor that starts later
fences all producers. A start that a predecessor's late opening fences is now repeated, instead of ending the process.

**Test.** `SourceRecoveryTest.supersededFirstRunDoesNotStoreEndOfTopic` and `firstRunReopensPartitionThatPredecessorHasOpenedLate`.

**Cost.** One more request per producer in a first run.
