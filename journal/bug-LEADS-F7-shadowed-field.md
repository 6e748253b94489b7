# LEADS-F7: state of format 1 was read into the wrong field

**Found by** the independent tester of leads. After the upgrade, a class that shadows an inherited field read
0 instead of 125000.

**Cause.** Format 1 wrote state through getters, and format 2 read it directly into fields. Accessors that
convert units changed the value likewise.

**Fix.** State of format 1 is read through its setters. Writing a class whose shadowed field holds data is
refused, so its key pauses with the state intact.

**Test.** `StoredDataTest.stateOfFormat1IsReadThroughTheAccessorsThatWroteIt`.
