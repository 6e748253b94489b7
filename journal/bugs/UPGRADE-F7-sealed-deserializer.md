# UPGRADE-F7: a sealed field with its own deserializer became unreadable

**Found by** the independent upgrade audit. After the upgrade, 20 of 20 keys paused with "missing type id
property".

**Cause.** The implicit `@type` considered the class's annotations, and not the property's.

**Fix.** JSON without a type id goes to the property's `using` or `as` class. JSON with one is read as before.

**Test.** `StoredDataTest.propertyWithItsOwnDeserializerNeedsNoTypeId`.
