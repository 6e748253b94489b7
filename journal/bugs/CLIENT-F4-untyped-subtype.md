# CLIENT-F4: a sealed value in a list or generic record lost its class

**Found by** the independent client audit. A reply of `List.of(approved, rejected)` had two equal elements.

**Cause.** Jackson writes no type id where `Object` is declared. HTTP requests had the same defect.

**Fix.** `UntypedSubtypes` writes `@type` there in emits, replies and HTTP requests. A request that was
journaled without it still matches. Refusing the value would have broken the promise that such a field holds
anything that has JSON.

**Test.** `SilentChangeTest.sealedValueInAnUntypedPositionKeepsItsTypeId`.
`ExactValuesTest.untypedFieldOfAnOutputHoldsAnyJson` had asserted the JSON without the id.
