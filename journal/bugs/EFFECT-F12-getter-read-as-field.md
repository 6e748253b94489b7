# EFFECT-F12: an omitted field arrived with a getter's value

**Symptom.** A model tester sent a message whose null `amount_cents` was omitted by `@JsonInclude`, and whose class had `getAmountCents()`. It arrived as 125000.

**Cause.** Reading takes an unknown name for another spelling of an absent property. Neither the proof of exactness nor the round trip used that second reading.

**Fix.** A class that can omit a null, and has a derived property with such a name, gets no proof. The round trip decodes as a reader does, so it sees the difference and writes all properties.

Excluding a class's derived names from the spellings was rejected: outside JSON with `late` must still fill `isLate`, even if the class has `getLate()`.

**Cost.** Values of such a class are compared at each write. Messages that are already stored keep their bytes.

**Test.** `DerivedSpellingTest`.
