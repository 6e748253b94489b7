# VALUES-F2: the second name of a boolean field ignored its annotations

**Found by** the independent upgrade audit, as a lead. `"isOpen"` bypassed the field's `@JsonDeserialize(using)`, and overwrote a field
that `@JsonProperty` had renamed. The fix of [UPGRADE-F3](UPGRADE-F3-boolean-name.md) caused that.

**Cause.** `BooleanFieldNames` added a bare property for every such field.

**Fix.** The added property gets the original's deserializer, and a field with an explicit name gets none.

**Test.** `StoredDataTest.bothNamesOfABooleanFieldUseItsDeserializer` and `booleanFieldWithAnExplicitNameHasNoOther`.

**Cost.** None.
