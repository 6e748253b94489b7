# UPGRADE-F3, LEADS-F8: `"isHazmat": true` was read as false

**Found by** the independent upgrade audit and the audit of leads. It affected events that waited during the
upgrade, and state whose codec changed to `Codec.json`.

**Cause.** Outside state, a field `isHazmat` with a getter is named `hazmat`, and the other name was ignored
as unknown.

**Fix.** `BooleanFieldNames` reads both names, under the class's naming strategy too. Undoing the renaming
would have misread what format 2 stored.

**Test.** `StoredDataTest.messageAcceptsBothNamesOfABooleanField`.
