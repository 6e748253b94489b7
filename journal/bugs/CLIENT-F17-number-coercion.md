# CLIENT-F17: numbers and dates in events decoded to other values

**Found by** the independent client audit. 1700000000 was in 1970 as a `Date`, 30 February was 2 March, and
200 was -56 as a byte.

**Cause.** Jackson's defaults for these types.

**Fix.** `StrictDates` reads a number for a `Date` as seconds. It and `StrictScalars` reject the other forms, and a float that
overflows, also in quotes. Jackson reads map keys with other deserializers, so `ScalarKeyDeserializer` first reads each such key as a value.

**Test.** `EventDecodingTest`.

**Open: a number for a `Month`.** Both releases write January as `1`, in events, timer payloads and emits. So `{"month":1}` is,
byte for byte, what a correct Java producer of `3f50a6f` sends and what its inboxes hold. No decoder can refuse the one and read the other.
The value does not change: 1 to 12 are the ISO-8601 months, and all other numbers are refused. A test of the refusal is expected to fail.

**Cost.** Keys that are bytes, fractions or `Date`s are parsed twice.

**Closed as no defect:** 1 is January in ISO 8601. That test is deleted.
