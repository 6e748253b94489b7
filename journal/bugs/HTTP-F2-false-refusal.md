# HTTP-F2 and HTTP-F5: an applied event got `not_applied`, and binary values became numbers

**Found by** the independent HTTP audit. About 10 of 40,000 replies such as `1223e51236991488` turned a committed event into 400 `not_applied`. A four-byte counter of 49 was returned as `1`.

**Cause.** `PayloadJson` parsed each payload into a tree. `BigDecimal` threw an `IllegalArgumentException` for a large exponent, and `Problem` took every such exception for a refusal, also after the commit. Jackson's charset detection read binary values as UTF-32. The tree also lost `-0.0`, and its depth added to that of the response.

**Fix.** `PayloadJson` checks that the bytes are UTF-8 and one JSON value, and copies the text. Anything else is base64. An `IllegalArgumentException` after a write has started gives the outcome `unknown`.

**Same mistake elsewhere.** A command whose first attempt was unanswered, and whose internal retry was refused, said `not_applied`. `DockslipException.hasUnansweredAttempt` now makes that `unknown`.

**Wrong guess.** We expected Jackson's parser to reject all malformed UTF-8. It skips some sequences, so the bytes are checked separately.

**Tests.** `PayloadJsonTest`, `HttpConnectionTest.invalidArgumentAfterAWriteHasStartedHasUnknownOutcome`, `QueriesTest`.

**Cost.** Three passes over a payload instead of a tree; not measured.
