# MIXED-F3: state of an unchanged class became unreadable

**Found by** the independent upgrade audit. A record with `@JsonInclude(NON_NULL)`, a null field and a getter `isOverdue` paused
its key once the time had passed. The fix of [CLIENT-F3](CLIENT-F3-renamed-field.md) caused that.

**Cause.** `DerivedProperties` took a changed getter beside any absent field for a rename. It also called all getters, so one
for a new, null field threw.

**Fix.** A field that writing omits anyway counts as renamed only if the getter returns the stored value once that field holds
it. Only the stored properties' getters are called.

**Rejected.** Ignoring omitted fields altogether, which resets a renamed nullable field. Asking whether the getter depends on the
field, which is true for `endTime == null ? now : endTime` in an unchanged class.

**Test.** `StoredDataTest.unchangedClassIsReadAfterItsGettersChange`, `getterOfANewFieldIsNotCalled` and
`renamedFieldThatIsOmittedWhenNullIsNotDropped`.

**Cost and limits.** One more decoding per omitted field and changed getter. A deployment that adds a primitive field to a class
with a time-dependent getter still pauses the keys whose JSON is [unmarked](MIXED-F14-moved-field.md), with an error that names the remedy.
