# MIXED-F14: moving a field into a nested record behind a getter reset it

**Found by** the independent upgrade tester. `Carrier(account, balance)` became `Carrier(account)` with an annotated `balance()`, and
12 of 12 balances were committed as 0.

**Cause.** The check of [CLIENT-F3](bug-CLIENT-F3-renamed-field.md) needed an absent field of the same class.

**Fix.** A packed object holds only fields, so a getter that replaces one must return its stored value. JSON does not tell a field
from a getter. There, `AbsentFields` finds the new fields at any depth, and the key pauses if a sample value in one of them changes
the getter's result.

**Rejected.** Pausing at any absent nested field, which would stop every class with a time-dependent getter when a nested class
grows, as in [MIXED-F3](bug-MIXED-F3-derived-getter.md).

**Also found.** A packed sorted set or map could not be read by a class with such a getter: the check tried to write its marker as JSON.

**Test.** `MovedFieldTest`.

**Cost and limits.** If a getter's result has changed, one walk of the value, and up to four decodings per new field. Not measured. In
state that is stored as JSON, a value that moves into an existing field, such as a map, or into a nested field that is omitted when
null, is still dropped: those bytes are also what an unchanged class with a time-dependent getter stores. A test of that
is expected to fail.
