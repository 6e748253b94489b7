# CLIENT-F6, K11: views, wrappers and shared objects changed silently

**Found by** the independent client tester; K11 was known. An unmodifiable view of another field, and a shared
`AtomicInteger`, came back as separate objects.

**Cause.** The JDK's private collection classes and its classes with internal fields counted as immutable.

**Fix.** `CollectionWrappers` finds the container behind a `Collections` wrapper through its serialized form,
so sharing, access order and identity are checked behind it. Atomics, bit sets, string builders and JSON
containers count as mutable. A record constructor that reorders or changes its argument in place is detected.
A `ConcurrentMap` of enums is decoded as a skip list, whose order is the same in every JVM.

**Test.** `SilentChangeTest`.

**Open:** `subList` and `keySet` views, which are not serializable, and the behavior of a library's
collection. Refusing them all would pause programs that store a trimmed list or an immutable
collection. A repeated JSON property takes its last value; refusing it would turn accepted events into dead letters
at the upgrade. Each has a test that is expected to fail. **Cost:** one object stream per wrapper, and a copy of
each record's containers, per write. Not measured.
