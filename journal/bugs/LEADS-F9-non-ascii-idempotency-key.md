# LEADS-F9: HTTP and Java did not deduplicate a non-ASCII idempotency key

**Found by** the independent audit of the suspected bugs. 20 events with keys such as `Montréal-1`, sent through both interfaces, were applied 40 times.

**Cause.** `EventRoutes` passed on a bare header's bytes as Latin-1 characters. Only the quoted form was checked.

**Fix.** A bare `Idempotency-Key` or `Previous-Idempotency-Key` outside ASCII gets 400, as the quoted one does.

**Rejected.** Decoding the header as UTF-8 would accept more requests. But a retry that spans the upgrade would then have another key than its first attempt, and be applied twice.

**Test.** `HttpApiTest.idempotencyKeyOutsideAsciiIsRefused`.

**Cost.** Senders of such keys have to encode them. The changelog has the upgrade step.
