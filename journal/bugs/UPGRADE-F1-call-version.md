# UPGRADE-F1, LEADS-F11: an open call used the service of another version

Found by the independent upgrade audit. In a rolling deployment, 30 of 30 holds had a null amount, and 17 of
60 shipments got a hold at two providers. The audit of the open leads saw `stop-call` succeed while an
attempt with an older, longer timeout was in flight.

**Cause.** Only the handler was pinned to a version. The scheduler selected a service by name.

**Fix.** A call's row stores its version, timeout and processing time. The version selects the endpoint, and
the handler of an asynchronous result. Waits for an earlier leader use the longest duration among the row and
all configured versions. A queue per version was rejected, because it multiplies the concurrency limit.

**Test.** `CallVersionTest`, `CallRowFormatTest`.

**Cost and limits.** Each call row grows by the version and two integers. An asynchronous call stored by an
earlier release has no version, and uses the current one.
