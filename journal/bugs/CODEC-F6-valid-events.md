# CODEC-F6: valid events became dead letters

**Found by** the independent codec audit.
Three events that `3f50a6f` reads were refused: a type id with an equal field of its name, a time that
is adjusted to the previous day near a month's end, and `T24:00:00Z` for a `Date`.

**Cause.** The check of repeated properties removed one of two occurrences that were both needed. The day was compared after its zone had
changed. A calendar that is not lenient rejects hour 24.

**Fix.** Equal scalars are no repetition. The day comes from the text. 24:00 is read as hour 0 of the next day.

**Test.** In `EventDecodingTest`: `componentMayRepeatTheTypeId`, `dayOfAPatternIsCheckedBeforeItsZoneIsAdjusted` and
`hour24IsTheStartOfTheNextDay`.

**Cost.** One more parse per date with a pattern. Not measured.
