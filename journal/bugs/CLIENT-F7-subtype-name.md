# CLIENT-F7: a new subtype with the same simple name took over stored values

**Found by** the independent client audit. A stored `Pickup.Completed` was read as `Delivery.Completed`.

**Cause.** Jackson resolves a repeated simple name to the last class.

**Fix.** `UniqueSubtypeResolver` makes that name undecodable, so the key pauses until the new class has a
`@JsonTypeName`. The error names the classes and that remedy.

**Test.** `StoredDataTest.typeIdOfSeveralClassesCannotBeDecoded`.

**Cost.** A jar that already had both classes could store the last one with `3f50a6f`. Those keys pause too, until the other class has a
`@JsonTypeName`: their bytes and classes are the same as in this bug.
