# TOOLS-F1: `replay` reported the order of a set of format 1

**Found by** the independent operator audit. After the upgrade, 19 of 20 keys differed with the unchanged jar. Another audit showed the same
for a set of records in an emit or timer (SINK-F2).

**Cause.** Format 1 stored a set as it iterated. The replay's write is sorted, and both are compared as text. A write that leaves
such a value unchanged also appears as a change in the replay alone.

**Attempt, undone.** In `26f6a979`, the replay took the recorded bytes if they were a permutation of its own JSON, and decoded to the same value with
sorted sets and maps. That fixed the case. But the second audit changed `addLast` to `addFirst` on a `LinkedHashSet`, and `replay` reported a match (SINK-F1).
A missed change is worse than a false difference, which prints both values. A fix has to know each collection's declared type.

**Rejected.** Decoding and encoding the recorded value. That hides a new field, and could change the order of a `LinkedHashSet`
that matched before.

**Test.** `RequestFormatTest.replayIgnoresOnlyTheOrderOfSetsAndMapsInStateOfFormat1` and `replayIgnoresAWriteThatLeavesStateOfFormat1Unchanged` are the expected failures.

## Format 4

Such a record is counted as not checked, and never as a match. `SetOrders` asks the codecs that the replayed run has used, so it knows each collection's
declared type: a reversed list stays a difference, and so does any order in packed or marked state.

**Test.** `RequestFormatTest.replayDoesNotCheck*` and `replayReportsAChangedOrderInStateOfALaterFormat`.
