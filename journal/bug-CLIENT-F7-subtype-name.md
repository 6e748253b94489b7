# CLIENT-F7: a new subtype with the same simple name took over stored values

**Found by** the independent client tester. A stored `Pickup.Completed` was read as `Delivery.Completed`.

**Cause.** Jackson resolves a repeated simple name to the last class.

**Fix.** `UniqueSubtypeResolver` makes that name undecodable, so the key pauses until the new class has a
`@JsonTypeName`. The error names the classes and that remedy.

**Test.** `StoredDataTest.typeIdOfSeveralClassesCannotBeDecoded`.
