# MIXED-F2: plain JSON was read as if the wrong writer had written it

**Found by** the independent upgrade audit. A class held cents, and its accessors used dollars. After its state changed from
`Codec.json` to the default codec, 125000 became 12500000. The fix of [LEADS-F7](LEADS-F7-shadowed-field.md) caused that.

**Cause.** We had assumed that default state in plain JSON is always from format 1, and read it through its setters. But
`Codec.json` stores plain JSON too, from the fields. A setter's other effects also ran.

**Fix.** `PlainState` reads the fields. If the getters return something else, and the setters would give another value,
the key pauses with its state intact. The error names the remedy: a migration from the codec that wrote it.

**Rejected.** Marking what `Codec.json` stores from now on. Format 2 has stored unmarked values, so the guess would remain.

**Test.** `StoredDataTest.plainJsonWhoseMeaningDependsOnItsWriterCannotBeDecoded` and `plainJsonIsNotChangedByASetter`. The first
replaces a test that asserted the guess.

Other payloads of format 1 have the same ambiguity, which is [MIXED-F1](MIXED-F1-payloads-of-format-1.md).

**Cost.** Plain JSON is decoded twice and written twice, until the state's next write. Not measured.
