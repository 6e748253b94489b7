# EFFECT-F10: a change to a sibling subtype dropped added fields

**Symptom.** A model tester added `holdId` to each subtype of a sealed state, and rolled back. The old code replaced `Tendered` with `InTransit`, 20 of 20 keys lost the field, and the service got 40 holds.

**Cause.** `AddedFields` took only an object of the same class for a possible changed copy.

**Fix.** Any class under a common sealed or `@JsonTypeInfo` supertype is a possible copy, so the key pauses. The same mistake let a root that was rebuilt from a sibling's fields inherit the wrong added fields; that pauses too.

Moving the field to the new subtype was rejected. The old code cannot know whether the newer `InTransit` has that field, and a stray field beside an absent one would pause the key under the newer version, where nothing can repair it.

**Cost.** During a rollback, a key with a non-null added field pauses at its next change of subtype.

**Tests.** `AddedFieldTest.copyFromAnotherSubtypePausesItsKey` and `AddedFieldPropertyTest`.
