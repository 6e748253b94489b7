# LEADS-F7: state of format 1 was read into the wrong field

**Found by** the independent audit of leads. After the upgrade, a class that shadows an inherited field read
0 instead of 125000.

**Cause.** Format 1 wrote state through getters, and format 2 read it directly into fields. Accessors that
convert units changed the value likewise.

**Fix.** The key pauses with its state intact. The first fix read such state through its setters, which was
[wrong for another writer](MIXED-F2-plain-state.md).

**Test.** `StoredDataTest.plainJsonWhoseMeaningDependsOnItsWriterCannotBeDecoded`.
