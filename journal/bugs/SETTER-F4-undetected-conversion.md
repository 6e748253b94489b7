# SETTER-F4: default state of format 1 with an undetected conversion

**Found by** the independent setter audit. A setter negated an amount, and the getter returned `Math.abs`. After the upgrade, -700 was committed as 700.
A stripped prefix and URL decoding behave alike. So did any converting class inside one that had gained an annotated getter that throws.

**Cause.** That of [MIXED-F1](MIXED-F1-payloads-of-format-1.md). The check of [MIXED-F2](MIXED-F2-plain-state.md) pauses the key only if
a getter changes the stored value, and both readings can be written.

**Fix, for the throwing getter.** That of [SETTER-F10](SETTER-F10-clock-getter.md). The key now pauses with its state intact.

**Examined, not built.** Pausing whenever the setters give other fields. That also pauses correct state whose setter trims a text or counts changes.

**Test.** `StoredDataTest.annotatedGetterThatThrowsDoesNotHideAConversion`, and the expected failure `stateOfFormat1KeepsItsValueIfItsGetterIsIdempotent`.

## Format 4

The examined rule is now the rule, because [MIXED-F1](MIXED-F1-payloads-of-format-1.md) gave a harmless setter a way out, and `check-values` lists it
beforehand. **Test.** `StoredDataTest.conversionBehindAnIdempotentGetterNeedsADeclaration`.
