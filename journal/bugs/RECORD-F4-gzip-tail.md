# RECORD-F4: a gzip body that was cut in a member's header was still journaled

Found by the independent audit of the record, with a `Content-Length`, and with members that each held one JSON
object.

**Cause.** The fix of CALLS-F12 only withdrew the checksum as a proof of completeness, so the framing or the
classifier could still accept the body.

**Fix.** Decoding fails if anything but zeros, spaces or line breaks follows the last checksum, in every coding.
The inflater reports the unused bytes, so the body is decompressed once.

**Test.** `HttpResponseTest.gzipMemberWithAnIncompleteHeaderIsAmbiguousInAnyFraming`.

**Cost and limits.** A service that appends other bytes to a compressed body now has unknown outcomes. A
close-delimited body that is cut exactly between members is still accepted.
