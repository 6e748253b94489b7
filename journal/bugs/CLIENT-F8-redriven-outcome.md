# CLIENT-F8, HTTP-F3: a redriven event stayed `FAILED`

**Found.** By the independent client and HTTP audits. A repeat said "consumed without effect" after the
redrive had applied the event, so its sender could apply it again under a new idempotency key.

**Cause.** A redriven invocation reported no outcome.

**Fix.** A redrive stores `ACCEPTED`, and its end, failure or purge stores the new outcome. An idempotency row
now ends with its invocation id, so a redrive leaves the row of a later event that reused an expired key, even
with an equal payload. A producer's row is updated only if it still exists.

**Test.** `RepeatedInputTest`. The simulator's `AcknowledgedInputsDurable` compared each outcome with the
first invocation. It now accepts `PROCESSED` after a dead letter only if the redrive had run by then, with
that run's reply, and it newly refuses `FAILED` for a submission that follows a delivered redrive.

**Attempts and cost.** Deleting the dated row was rejected: if a leader of the previous release finishes the
redrive, the event would have no row, and a repeat would apply it again. Such a leader now leaves `ACCEPTED`.
A row grows by up to 9 bytes.
