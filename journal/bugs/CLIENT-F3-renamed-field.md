# CLIENT-F3: renaming a field behind an annotated getter reset it

**Found by** the independent client audit. `{"balance":50000}` became `{"balance":1,"balanceCents":1}`.

**Cause.** Reading state ignored every property that has only a getter.

**Fix.** `DerivedProperties` pauses the key if such a stored property differs from its getter while a field is
absent from the JSON. Rejecting all such properties would pause every state with a derived getter.

**Test.** `StoredDataTest.propertyWithOnlyAGetterIsNotDropped`.

**Cost.** A class with such a getter is buffered and parsed twice when it is read from JSON. Not measured.
