# MIXED-F14: moving a field into a nested record behind a getter reset it

**Found by** the independent upgrade audit. `Carrier(account, balance)` became `Carrier(account)` with an annotated `balance()`, and
12 of 12 balances were committed as 0.

**Cause.** The check of [CLIENT-F3](CLIENT-F3-renamed-field.md) needed an absent field of the same class.

**Fix.** A packed object holds only fields, so a getter that replaces one must return its stored value. JSON does not tell a field
from a getter. There, `AbsentFields` finds the new fields at any depth, and the key pauses if a sample value in one of them changes
the getter's result.

**Rejected.** Pausing at any absent nested field, which would stop every class with a time-dependent getter when a nested class
grows, as in [MIXED-F3](MIXED-F3-derived-getter.md).

**Also found.** A packed sorted set or map could not be read by a class with such a getter: the check tried to write its marker as JSON.

**Second fix.** Those probes miss a value that moves into an existing field, such as a map. They also paused an unchanged class whose
getter returns `endTime == null ? now : endTime`. So the writer now records the answer: `MarkedJson` marks the names that getters
have written with whitespace, which `3f50a6f` reads as ordinary JSON. The write's own round trip finds them. JSON that is only a part
of a packed value has always held fields alone.

**Also rejected.** Probing existing fields: with `remaining = bonus + max(0, due - now)`, an unchanged class would pause. A marker on
those parts, which changed the bytes that `PackedStateTest.formatIsFixed` pins.

**Third fix, undone.** Unmarked JSON still pauses that unchanged class. The attempt counted a getter as derived if its result changed within 2 ms. A rename behind
such a getter then lost the field's value silently, also with a random default, as in a case of the independent setter audit. That is worse than the pause.

**Why the rest cannot be fixed.** Take one class with a field `balance`, and one with a getter `balance` whose formula a deployment changes. Both store the same unmarked
JSON, and both can be followed by the same new class. The first must pause, and the second must not.

**Test.** `MovedFieldTest`.

**Cost and limits.** One byte per value that is stored as JSON, and one more parse if it has getters. Unmarked JSON keeps the probes, with
up to four decodings per new field. Tests of their two errors are expected to fail. The time was not measured.

## Format 4

The probes are deleted. In unmarked JSON, a getter that does not return the stored value pauses the key, unless `@JsonIgnoreProperties` declares it as
derived. [MIXED-F3](MIXED-F3-derived-getter.md) is thereby the rule. `@JsonProperty(access = READ_ONLY)` is no such declaration: it is also how a
moved field's getter is usually annotated.

A name that one value has both as a field and as a getter keeps a weaker check, which needs an absent field. The strict one would pause an unchanged class.
