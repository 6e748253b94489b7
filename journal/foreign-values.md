# Classes of other languages and libraries, and vendors' JSON

**Problem.** The codecs bind fields. A Kotlin `object` came back as a copy (V1), an absent property with a default became 0 (V2), Jackson 2's
`@JsonNaming` was ignored, so data became 0 (V3), and milliseconds became the year 58467 (V4). Common spellings became dead letters (V5).

**Method.** `experiments/value-classes` compiles classes with the real tools, and decodes, writes and rereads a value of each. This code also read 233 values that
`57d229ee` had stored for them. Singletons now come back as themselves, five classes can no longer be declared as messages, and the rest read as before.
A first run of that comparison was empty, because its driver had not compiled. The real one showed that the old codec wrote the mangled getter names of
Kotlin's value classes, such as `price-leYia-g`, so those are now read as spellings.

| decision | rejected | why |
| --- | --- | --- |
| Decode into the fields, and then copy the absent ones from an instance that the constructor builds | Jackson's Kotlin and Scala modules | They need reflection libraries in the server's class loader, run constructors on stored state, and reorder the properties of journaled requests |
| Relate parameters to fields by type, and confirm that on the result | Parsing `kotlin.Metadata` | It is a second class file format, and covers only Kotlin. A class that cannot be confirmed refuses the absent property |
| One table translates other libraries' annotations, and any other of theirs refuses the declaration | Reading their names only as aliases | A request to a service would still carry the field's name |
| State keeps its fields' names | Translating them too | It would change stored schemas for nothing |
| An unknown name that differs only in case or separators fills an absent property | Refusing it | It also covers naming policies that no annotation shows, and the JSON of earlier releases |
| Other spellings are tried by a second mapper, after the first has failed or skipped such a name | One lenient mapper | It would buffer every object on the main path |
| An immutable constant without `equals` decodes to itself | Refusing singletons | Kotlin's sealed classes consist of them. A constant with mutable parts is refused: keys would share it |
| A number up to 10¹⁰ stays seconds | Refusing every undeclared number | It is documented, and as milliseconds it is in early 1970 |

**Found by reading generated code.** Immutables' setters also set a flag `countIsSet`. Setting only the field made the default replace the event's value, so
`FieldIntrospector` calls the setters of classes with such flags. Jackson reads a `JsonNullable`, and Jackson 2's `ObjectNode`, as beans; both are now refused.

**Cost.** A class with defaults is buffered once per object. Neither that nor the second decoding was timed.

**Limits.** kotlinx.serialization's sealed classes need `"@type"`. Protobuf, Avro and Scala's collections need `Codec.of`.

**Compressed bodies.** `EncodedBody` buffers the compressed bytes, and decodes them in chunks that count against the route's limit and the node's
memory. Netty's decompressor accepts a truncated stream. Only one coding is allowed, because an inner one can take time without yielding output.
