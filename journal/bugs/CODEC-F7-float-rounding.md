# CODEC-F7: a float was rounded twice

**Found by** the independent codec audit.
In state with an annotated getter, `7.038531E-26f` was read as `7.0385313E-26f`.

**Cause.** Our checks buffer tokens, and the buffer's parser converts text to a float through a double.

**Fix.** `StrictScalars` parses each float, also in an array, from its text.

**Test.** `MovedFieldTest.floatBesideAGetterIsNotRoundedThroughADouble`.

**Cost.** One string per float that is read from JSON. Not measured.
