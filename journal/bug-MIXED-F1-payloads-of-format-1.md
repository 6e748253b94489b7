# MIXED-F1: payloads of format 1 were read into fields

**Found by** the independent upgrade tester. A class held cents, and its accessors used dollars. After the upgrade, 125000 became 1250 in
timer payloads, accepted events and `Codec.json` state.

**Cause.** Format 1 called getters and setters, and later formats use the fields. The JSON does not say which.

**Wrong guess.** That format 2 leaves no trace of a row's origin, and that every kind of row would need a marker. A key's main row has both facts.
In format 1 it ends before `firstRecordIndex`. Once format 2 has rewritten it, that index stays 0 although the key has records.

**Fix.** `KeyRow` derives a `ValueOrigin` from this, and stores it at its end. A leader of format 2 drops that end, which turns `FORMAT_1` into `UNKNOWN`.
- New state and timer JSON of such a key has a space after its first bracket. JSON without it has the key's origin.
- Inputs come from other programs, and get no marker. `EarlierInputs` counts the inbox items and bounds the invocation ids that have the key's
  origin, which covers dead letters and journaled responses.
- `FORMAT_1` is read through the setters. `UNKNOWN` pauses the key if a getter and a setter both change the same property.
- `OriginScope` is a thread-local, because handlers decode timer payloads themselves, and codecs can wrap `Codec.json`.
- `replay` tries each origin for such a key. A Java client refuses ambiguous default state.

**Rejected.** Refusing every ambiguous payload, which stops keys that never had format 1. Marking only ambiguous values, which misreads the others
once their class gains accessors. Comparing whole values, which pauses a class with one getter that replaces null and one setter that trims.

**Test.** `Format1PayloadTest`, `StoredDataTest.accessorsThatOnlyNormalizeMakeNoValueAmbiguous` and `DefaultCodecTest`.

**Open.** The origin belongs to a key, and the protocols do not carry it. So it misses undelivered emits and messages, open requests to service
functions, and a client's read of `Codec.json` state. It ends with the key's row, before the dead letters of a deleted key do, and format 2 erases it
from a key without records. `StoredDataTest.emitOfFormat1KeepsTheValueOfItsGetter` is expected to fail.

**Cost.** Only for keys from format 1: about 10 bytes per key and one per JSON value. A value without a marker is decoded three times and written
four times per read; not measured. A value that format 2 wrote correctly into such a key pauses it too.
