# CODEC-F1: map keys merged when only their type changed

**Found by** the independent codec audit.
After `Map<String, V>` became `Map<Integer, V>`, `{"01":2,"1":1}` was committed as `{"1":1}`.

**Cause.** A packed schema omits the key type, so the map was copied without the check of VALUES-F1. That bug's test also narrowed a field,
which changed the schema and hid this path.

**Fix.** The map's layout compares its size with the stored one. On a mismatch the value is read as JSON, which pauses the key.

**Test.** `StoredDataTest.mapKeysThatMergeUnderAnUnchangedSchemaCannotBeDecoded`.

**Cost.** One comparison per map.
