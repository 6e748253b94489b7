# CODEC-F5: reading state called getters of an incomplete object

**Found by** the independent codec audit.
A getter cached its result before its `@JsonBackReference` was set, so the handler got `dock` for `yard/dock`.

**Cause.** The check of CLIENT-F3, which `3f50a6f` lacks, called the getters of the object that it returned.

**Fix.** No getter is called for a property that a getter is known to have written. The others are checked on a second decoding of the
whole value, once that is complete.

**Failed attempt.** Copying only the checked object. One that refers to a `@JsonIdentityInfo` id outside itself could not be copied, and still cached a wrong result.

**Test.** `MovedFieldTest.readingCallsNoGetterOfTheReturnedValue` and `readingCallsNoGetterOfAValueWithAnObjectId`.

**Cost.** One more decoding per value with a checked object, also in a write's round trip; not measured.
