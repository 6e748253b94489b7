# Direct JSON for events and emits

## Problem

In a node, decoding a `fleet` event took 1.9 µs and allocated 1.6 KB, and encoding its emit took 0.7 µs. Handwritten code for these types took
0.5 and 0.3. Users must not need a build step, `api` runs on Java 17, and the rules for [exact](exact-values.md) and [foreign](foreign-values.md) values must stay in one place.

## Options

| option | verdict |
| --- | --- |
| Match the expected bytes, as the handwritten prototype did | Rejected. It is a second JSON parser, with its own numbers, UTF-8 and limits, on untrusted input. [A scanner of plain properties](plain-properties.md) later took the gain without those |
| Generate classes with the JDK's class-file API, or with ASM | The first needs Java 24, and the second is a dependency for every client. Composed method handles compile to the same code |
| Jackson's data binding with Blackbird | The former path. Its switches [gain nothing](state-codec.md#json-of-events-and-emits) |
| **Jackson's tokenizer, with readers and writers composed per class** | Chosen |

## Design

- **The direct path never decides an unusual case.** It returns null for a repeated property, a possible other spelling, a type id that is not first, a coercion that
  fails or any exception, and the general path then reads the whole document. So every error text and every rule still has one source.
- **Its classes come from the analysis that proves exactness** (`ClassAnalysis`), if that also finds no derived property, setter, constant or declared default.
- **Only strings, booleans, `int`, `long` and `double` in their usual form are converted here.** Jackson's contextual deserializer reads every other scalar, and Jackson's instantiator creates each collection.
- **The writer runs only for a value whose proof holds,** and gives a string with an escape to Jackson. Its bytes must be identical, because `replay` compares emits.
- `DirectJsonComparison` checks both directions on random classes, and on random mutations of their JSON.

A class with a map of other keys than strings, an array, an `Object` or a recursive field takes the general path as a whole. The writer also omits sets, maps and `Optional`.
A record's constructor runs twice for a document that falls back after it, as it already did for other spellings.

## Results

In a loop over `fleet`'s values, on a busy machine: the best and the median of 150 passes, in one JVM each. [The leader's path](leader-path.md) has the effect on a partition.

| | data binding | direct |
| --- | --- | --- |
| Decode an event | 876 and 1,638 ns; 1,480 bytes | 640 and 844 ns; 1,057 bytes, or 450 with `ReusableParser` |
| Encode an emit | 264 and 588 ns; 536 bytes | 135 and 225 ns; 288 bytes |

The Kafka Streams peer of `fleet` uses the same codecs, so it has this gain too.
