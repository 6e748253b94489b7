# SETTER-F4: default state of format 1 with an undetected conversion (open)

**Found by** the independent setter tester. A setter negated an amount, and the getter returned `Math.abs`. After the upgrade, -700 was committed as 700.
A stripped prefix and URL decoding behave alike. So does any converting class inside one that has gained an annotated getter that throws.

**Cause.** That of [MIXED-F1](bug-MIXED-F1-payloads-of-format-1.md). The check of [MIXED-F2](bug-MIXED-F2-plain-state.md) pauses the key only if
a getter changes the stored value, and both readings can be written.

**Examined, not built.**
- Pausing whenever the setters give other fields. That also pauses correct state whose setter trims a text or counts changes.
- Pausing if a reading cannot be written. That also pauses every class that gains a field with such a getter, whether it converts or not.

**Test.** The two expected failures `StoredDataTest.stateOfFormat1KeepsItsValueIf...`.
