# MIXED-F6: sealed state with a factory or a converter paused its key

**Found by** the independent upgrade audit, with state that format 1 had stored.

**Cause.** The class analysis followed the superclass of an interface, which is null. A property's converter received the implicit
`@type`, which it does not know.

**Fix.** The analysis accepts interfaces. `OptionalTypeIdConverter` gives a converter the JSON without the type id if it rejects the
JSON with it.

**Rejected.** Writing no type id for such a property. Format 2 wrote one, so journaled requests would differ in a replay, and a
converter may already rely on it.

**Test.** `ConvertedSealedTypeTest`.

**Cost.** Such a property is buffered, and converted twice if its converter rejects the id. Not measured.
