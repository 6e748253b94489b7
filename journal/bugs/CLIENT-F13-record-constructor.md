# CLIENT-F13: a record was written that its constructor could not read

**Found by** the independent client audit. A record that calls `EnumSet.copyOf` on an empty set committed,
and every read failed.

**Cause.** The check at the write passed the constructor the original components. Decoding passes other
classes and objects.

**Fix.** A value is decoded and compared if a record in it holds an unusual container class, a shared object
or an object with transient fields. It is still stored packed.

**Test.** `StoredDataTest.recordWhoseConstructorRejectsItsDecodedComponentsIsRefused`.

A first attempt decoded every record that holds a class, which `ordinaryWriteDecodesNothing` rejected.
**Cost:** one decoding per write of such values. Not measured.
