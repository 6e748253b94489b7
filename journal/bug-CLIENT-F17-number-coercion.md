# CLIENT-F17: numbers and dates in events decoded to other values

**Found by** the independent client tester. 1700000000 was in 1970 as a `Date`, 30 February was 2 March, and
200 was -56 as a byte.

**Cause.** Jackson's defaults for these types.

**Fix.** `StrictScalars` reads a number for a `Date` as seconds, and rejects the other forms, and a float that
overflows. `Month` still accepts 1, because the codec writes it so.

**Test.** `EventDecodingTest`.
