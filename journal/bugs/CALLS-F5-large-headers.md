# CALLS-F5: a response with large headers was retried indefinitely

Found by the independent calls audit. A 200 response with 9 kB of cookies never reached the handler.

**Cause.** Netty's default limit for headers is 8 KiB, and no document stated it.

**Fix.** The status line and headers have the documented limit of the body, 1 MiB.

**Test.** `HttpResponseTest.acceptsLargeHeaders`.

**Cost and limits.** A connection can buffer more.
