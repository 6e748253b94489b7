# MIXED-F4, MIXED-F8: dates in milliseconds became undecodable, and other values still changed

**Found by** the independent upgrade audit. After the upgrade, accepted events with a `Date` in milliseconds became dead letters, and
journaled responses paused their keys. The fix of [CLIENT-F17](CLIENT-F17-number-coercion.md) caused that. It had also missed
`Timestamp`, `Calendar`, primitive arrays and dates with a pattern.

**Cause.** The documents say seconds, but both releases read milliseconds, and stored payloads have no format marker.

**Fix.** `StrictDates` reads a number that cannot be seconds before the year 10000 as milliseconds, as before. Up to 10¹⁰ it is
seconds, as documented. Numbers in between could be either, and are refused. A day that a pattern clamps is refused, and so are
overflows in `byte[]`, `float[]` and `double[]`.

**Rejected.** A strict resolver for patterns: it refuses every pattern with `yyyy` and no era.

**Test.** `EventDecodingTest.numberForADateThatCannotBeSecondsIsMilliseconds`, `otherDateClassesAndArraysAreAsStrict` and
`impossibleDayInAPatternIsUndecodable`.

**Cost and limits.** Milliseconds within 116 days of 1970 change their meaning, and those from 1962 to 1978 are refused, unless
the field has a `@JsonFormat`; the changelog has that step. Arrays of numbers are buffered once.
