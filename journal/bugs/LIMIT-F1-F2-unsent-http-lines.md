# LIMIT-F1, F2: a timer overtook a cancellation that waited in an HTTP request

**Found by** a model tester, on real nodes. 20 of 20 timers fired with complete inputs, although a batch with their cancellations had arrived 1 to 3 s
before the due time. In F1 the lines waited behind 1,024 lines of busy keys. In F2 the batch's producer was still opening on another partition.

**Cause.** An event got its submit time, and became known to `InputReporter`, only when the HTTP layer handed it to the client. Pipelined requests had the same gap.

**Fix.** A request's events become `StagedInputs` when its body is complete. They keep that time, and count until a producer has them or they are accepted.
Single events of the Java client use the same class. A line of a batch with idempotency keys frees its slot when it is accepted, up to 8,192 unanswered lines.
A request whose connection starts nothing for the grace period, or whose lines are refused for that long, counts as stalled. Events that a failed request leaves behind
lower the watermark like a refusal.

**Cost.** One reference and one bit per line. Lines are indexed, at about 40 bytes each, only if a query meets them. A producer's input has 8 more bytes, because its
timeouts must not count from the submit time.

**Limit.** Submit times never decrease within a producer, so a batch that overtakes an earlier-arrived one of the same producer on another connection raises that one's time.

**Tests.** `HttpTimerOrderTest.waitingRequestCancelsItsTimer` (server), and `StagedInputTest`.
