# CALLS-F12: a truncated gzip body was journaled

Found by the independent calls audit. A close-delimited body that ended in its second member's header gave
the handler the first member only.

**Cause.** `GZIPInputStream` ignores an incomplete header after a member.

**Fix.** The coding proves completeness only if a member that is appended to the body is decoded too.
Otherwise the classifier decides, as for an uncoded body.

[RECORD-F4](RECORD-F4-gzip-tail.md) has replaced this fix.

**Test.** `HttpResponseTest.closeDelimitedBodyThatEndsWithinALaterGzipMemberIsAmbiguous`.

**Cost and limits.** A close-delimited gzip body is decompressed three times. One that is cut exactly between
members has the bytes of a complete response, and is accepted.
