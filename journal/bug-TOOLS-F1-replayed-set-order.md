# TOOLS-F1: `replay` reported the order of a set in state of format 1

**Found by** the independent operator tester. After the upgrade, 19 of 20 keys differed with the unchanged jar.

**Cause.** Format 1 stored a set as it iterated. The replay's write is sorted, and both were compared as text. A write that left
such a value unchanged also appeared as a change in the replay alone.

**Fix.** The replay takes the recorded or previous bytes if they are plain JSON, are a permutation of its own JSON, and decode to
the same value. The order of a list still counts.

**Rejected.** Decoding and encoding the recorded value. That hides a new field, and could change the order of a `LinkedHashSet`
that matched before.

**Wrong guess.** Emits seemed to have the same problem, but format 1 already sorted their sets of comparable elements.

**Test.** `RequestFormatTest.replayIgnoresOnlyTheOrderOfSetsAndMapsInStateOfFormat1`, `replayIgnoresAWriteThatLeavesStateOfFormat1Unchanged`
and `replayReportsANewFieldInStateOfFormat1`. The tester's case matches both keys.

**Cost and limits.** In state of format 1, a changed order of fields, or of an ordered set or map, is no longer reported. Other
payloads are still compared byte for byte, so a set of incomparable elements in one of format 1 may differ; that was not tested.
