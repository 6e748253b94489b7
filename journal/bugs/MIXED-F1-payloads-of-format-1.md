# MIXED-F1: payloads of format 1 were read into fields

**Found by** the independent upgrade audit. A class held cents, and its accessors used dollars. After the upgrade, 125000 became 1250 in
timer payloads, accepted events and `Codec.json` state.

**Cause.** Format 1 called getters and setters, and later formats use the fields. The JSON does not say which.

**Attempt, undone.** A key's main row shows whether format 1 created it, and whether format 2 has rewritten it. The attempt stored that origin
with the key, and passed it to the codecs in a thread-local. A key that only format 1 had written was read through the setters, and one
that both had written paused at an ambiguous value. New JSON of such a key got a space after its first bracket, as a marker.

The original case passed, but the independent setter audit found these regressions:

| id | symptom | cause |
| --- | --- | --- |
| SETTER-F1 | A handler dropped a current timer as stale, with a plain record as its payload | `FiredTimer.payload` held the marker, so it differed from the codec's bytes |
| SETTER-F2 | Every new value came back multiplied by 100 | A wrapping codec reformatted the JSON, which removed the marker |
| SETTER-F3 | A key that was idle under format 2 was multiplied by 100 in the next upgrade | Under format 2, its class had gained accessors, or a `migrateTo` had repaired this bug |
| SETTER-F6 | A text timer payload that starts with `[` paused its key | It could not be marked, so the whole key's origin became unknown |
| SETTER-F7 | A class that converts nothing paused its key | After one getter threw, every field that a setter changed counted as converted |
| SETTER-F8 | The codec that had written a value under format 2 could no longer read it | The origin passed through the application's codecs |
| SETTER-F9 | A journaled function response, or a timer that was set again with its raw payload, paused its key | Their origin was unknown |

They break programs that are correct under format 2, which is worse than this bug. No release has stored the origin or the marker.

**Wrong guess.** That the writer's format decides how to read a value. In SETTER-F3, the same rows need the setters for one application and the
fields for another. The stored bytes cannot tell which meaning the running class expects, so a marker outside the payload would not be enough.

**Rejected.** Refusing every ambiguous payload. That also refuses those that format 2 wrote, and every new event of such a class.

**Test.** `StoredDataTest.payloadOfFormat1KeepsTheValueOfItsGetter` is expected to fail. `Format1PayloadTest` guards against SETTER-F1 to F3 and F6.

## Format 4

The failed attempt guessed from the writer's format. Now the developer says it, with `@LegacyJson`, and `JsonReading.decodeLegacy` pauses the key
if unmarked JSON gives other fields through the setters. The mark is beside each payload, never in it: a trigger's tag, a bit of a timer's
stored due time, a journaled call's state, a flag of an emit or message, and a prefix of the state's row that `unpackValue` removes.

| rejected without building | why |
| --- | --- |
| No marks: every class with a converting setter declares its reading | It breaks such classes on clusters that have no old data |
| One mark per partition or key | A new value of an old key is written from the fields. A later `SETTERS` would misread it |
| A mark on every custom codec's state | It changes the size limit of `Codec.bytes()`. Only a write that has used a JSON codec gets it |

A timer that is set again with its raw legacy payload stays legacy, which SETTER-F9 needed. An initial value such as a random id differs between
any two decodings, so those paths are subtracted.

**Test.** `LegacyPayloadTest`, and `StoredDataTest.legacyJson*`.
