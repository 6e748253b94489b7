# EFFECT-F9: `ignoreUnknown` dropped the fields of a later version

**Symptom.** A model tester annotated a state's class with `@JsonIgnoreProperties(ignoreUnknown = true)`, recorded a hold in a field of version 2, and rolled back. After one ping, 20 of 20 keys had lost the field, and the service then got 40 holds.

**Cause.** `AddedFields` starts only when the strict decoding fails, and the annotation made it succeed. It also hid renamed fields.

**Fix.** The state mapper of a node disregards `ignoreUnknown`, so such a class behaves like any other: an added field is kept, and a possible rename pauses the key.

| option | verdict |
| --- | --- |
| Refuse the declaration | Stops every application that has the annotation, although its fields can be kept |
| Disregard it for all state | Breaks clients that read a few fields through such a class, and they never write |
| **Disregard it where the value can be stored again** | Chosen. `Option.READ_ONLY` honors it in `Codec.decode` |

The first version missed that the test kit reads packed values through `decode`, which the new test showed.

**Cost.** A class that relied on the annotation to drop a removed field now keeps it, which is slower, or pauses if it also has a new field. Naming the field restores the old behavior.

**Tests.** `AddedFieldTest.ignoreUnknownDropsNoField`, `ignoreUnknownHidesNoRename` and `AddedFieldPropertyTest`.
