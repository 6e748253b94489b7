# Exact values

An independent check stored eight values that came back changed or not at all. The rule is now that a value
comes back equal and behaves the same, or its write fails with the field's path.

## Options

| option | verdict |
| --- | --- |
| Decode and compare every write | Simple and complete, but every write would also pay for a read |
| Refuse at declaration every type that might lose data | Refuses any non-final class, `Map` field or `@JsonFormat`, so most programs. A comparator or subclass is a property of the value, not of the type |
| Wrap Jackson's serializers with checks | Blackbird generates code only around stock serializers, and a serializer does not learn the declared type of a list's elements |
| A mapper of our own | Would have to repeat Jackson's annotations, which the manual promises |
| **Prove what can be proven from the types, and compare the rest** | Chosen |

`ValueComparison` defines exactness, and is the only place that refuses a value. `TypeAnalysis` is an
optimization of it: it inspects the serializer and deserializer that Jackson built, once, and leaves a short
check per value. Any annotation or class that it does not know makes it give up, which costs time but no
correctness.

## Decisions at the edges

- **Record constructors** run again at each read, and reflection cannot tell a trivial one. So a write runs
  the constructor once and compares the fields, through one composed method handle.
- **`@JsonInclude`** loses data when a field has an initial value: the freight example's `status = null` came
  back as `"created"`. Refusing would break ordinary programs, so such a value is written without omissions.
- **Shared objects.** Refusing all sharing would refuse `last = event; history.add(event)` for any event
  with a list. State refuses two references to an object with assignable fields, or to a modifiable
  collection outside any record. Other payloads are trees.
- **Emits and replies** may hold any JSON in an untyped field, since `Map.of("count", 5L)` is common there.
  **HTTP requests** are never decoded, and often have write-only types, so they are not compared.
- **Decoded sets of events** stay `HashSet`s where the elements' hashes are the same in every JVM. Linking
  all of them would have paused a handler that calls once per element of a `Set<String>`, if it had a call
  open during the upgrade. One that iterated over enums in the old release did depend on its JVM, and still
  pauses: its order cannot be recovered.

## What the property test found

It compiles random records, classes and sealed interfaces over the JDK's types. These had been missed by reading:

- Two empty `ArrayDeque`s in a set are distinct, decode to equal `LinkedList`s, and merged.
- A `ByteBuffer` equals its copy, but had lost its position.
- Jackson's `DelegatingSerializer` throws for any `@JsonFormat` on a wrapped map.
- Errors for a long number and for an unsupported key type had no path.

## A wrong guess

Programs were assumed to use `Codec.json` only for what they read back. Our own benchmark printed its report
with it, and failed until it got a plain `JsonMapper`. The changelog names that step.

## Not detected

A library's collection with behavior of its own that extends no concrete class of the JDK; an access-ordered
or identity map behind a wrapper; a record constructor that reorders its argument in place; the payload of a NaN.
An HTTP request omits, as before, a private field without a getter if its class has getters without fields.
