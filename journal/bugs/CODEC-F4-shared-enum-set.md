# CODEC-F4: a shared EnumSet came back as two sets

**Found by** the independent codec audit.
An unmodifiable wrapper of another field's `EnumSet` stopped following it.

**Cause.** A wrapper's container is found in its serialized form, where an `EnumSet` is only a proxy. The new test also showed that an
`EnumSet` counted as unmodifiable, because its classes are not public.

**Fix.** An `EnumSet` is modifiable. An `ObjectOutputStream` replaces each instance once, so counting the proxies tells whether two values
share one. The write is then refused. Probing by modification was rejected: the set may be a constant that other threads read.

**Test.** `SilentChangeTest.wrapperOfAnEnumSetInAnotherFieldIsRefused`.

**Cost.** Outside a record, state with a wrapped `EnumSet` is decoded and compared at each write. Not measured.
