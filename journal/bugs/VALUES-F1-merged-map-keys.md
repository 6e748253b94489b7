# VALUES-F1: a changed class merged map keys, and wrapped numbers

**Found by** the independent upgrade audit, as a lead. After two enum constants were merged with `@JsonAlias`, or string keys became
integers, a stored map lost an entry. Looking for the same kind showed that 200 became -56 in a field that was narrowed to a byte.

**Cause.** Only sets were checked for merging, and only messages for overflows.

**Fix.** `StoredContainers` compares a map's size with the number of stored entries, unless an annotation filters them. `StrictScalars`
applies to state too. The key pauses with its state intact.

**Test.** `StoredDataTest.mapKeysThatMergeInAChangedClassCannotBeDecoded` and `numberThatOverflowsANarrowedFieldCannotBeDecoded`.

**Cost.** A check per fraction in state that is read as JSON. Not measured.
