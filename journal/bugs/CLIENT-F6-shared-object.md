# CLIENT-F6, K11: views, wrappers and shared objects changed silently

**Found by** the independent client audit; K11 was known. An unmodifiable view of another field, and a shared
`AtomicInteger`, came back as separate objects.

**Cause.** The JDK's private collection classes and its classes with internal fields counted as immutable.

**Fix.** `CollectionWrappers` finds the container behind a `Collections` wrapper through its serialized form,
so sharing, access order and identity are checked behind it. Atomics, bit sets, string builders and JSON
containers count as mutable. A record constructor that reorders or changes its argument in place is detected.
A `ConcurrentMap` of enums is decoded as a skip list, whose order is the same in every JVM.

**Views.** `subList` and `keySet` are not serializable, and refusing them all would pause programs that store a trimmed list.
`CollectionViews` refuses only a view of another container of the same value. A map returns the same view each time. For a list,
an element is replaced for a moment. Comparing contents was rejected, because it refuses a `subList` of a copy.
A map's range and `Arrays.asList` name their container in their serialized form, and a set's range does not. Inserting a probe was rejected: it invalidates the
handler's iterators, and corrupts a set that threads share.

**A library's collections.** Refusing every modifiable one would refuse ordinary lists of other libraries. `LibraryContainers` fills
a new instance and compares what it keeps, for a list also in which order, and tries a set's or map's lookups with variants of its keys. Of Guava's classes, it refuses
`EvictingQueue`, and accepts the immutable lists, sets and maps, `HashBiMap` and the filtered views.

**A repeated property.** `RepeatedProperties` refuses a message only if its first and last occurrences decode to different values.
Jackson's own detection alone also refuses repeated comments, and a type id beside a field of its name. The last value still counts
at cluster format 2, and in an invocation that made a call then. An ambiguous event that waits through the whole upgrade becomes a dead letter.

**Test.** `SilentChangeTest`, `EventDecodingTest` and `RequestFormatTest.invocationOfFormat2KeepsTheLastValueOfARepeatedProperty`.

**Open:** other views, and behavior that the probes do not show. Each has a test that is expected to fail.

**Cost.** One object stream per wrapper, and a round trip for state with a view, per write; not measured. A message of six fields decodes in 392 to 746 ns instead of
304 to 549 ns (six alternating runs on a loaded machine).

## Format 4

`ContainerClasses`, an allowlist, replaces the three probes. Every view is refused outside a record, and every unlisted class everywhere in state.

- **Wrong guess:** that "record" was enough. Kotlin's `listOf` is `Arrays.asList`, and Lombok's `@Singular` and Immutables return `Collections.unmodifiableList`.
  So a class with `equals`, final fields and a constructor for all of them counts as a record, and `Arrays.asList` is refused only beside an array.
- The innermost object now decides, instead of any enclosing record. A mutable class inside a record had escaped the checks.
- **Rejected:** accepting a view whose elements no other field holds. It is sound, but a handler would pass its tests and fail on other data.
- **Limit:** an unmodifiable wrapper in a record hides an access order or a library's map. Its contents come back equal.
