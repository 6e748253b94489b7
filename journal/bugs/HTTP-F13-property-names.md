# HTTP-F13: property names of earlier events made other keys pause

**Found by** the independent HTTP audit. After events with long, new property names, later keys were
quarantined for `OutOfMemoryError`.

**Cause.** Jackson's shared symbol table retains 6,000 names of any length, and a parser copies it to add one.

**Fix.** `BoundedJsonFactory` shares a table only among documents of up to 4 KiB, and replaces it beyond 1,000
names. The codecs and the HTTP API use it.

**Test.** `EventDecodingTest.propertyNamesAreNotRetained`.

**Cost.** A larger document builds its own table. Not measured.
