# LEASE-F1: stalled response bodies delayed healthy responses

**Found.** By the independent audit of CALLS-F6's fix. 200 responses of 20 KB stalled, and the others took a median of 35 s.

**Cause.** A regression of that fix. Every response above 8 KiB reserved 1 MiB, so the stalled ones filled the pool and timed out in series.

**Fix.** An uncompressed response with a `Content-Length` reserves only that. The bytes are counted before the head is parsed, so the
reservation is lowered afterwards.

Chunked and compressed responses, and those that announce a large size, still reserved up to 1 MiB. Each response now reserves in
doubling steps while a quarter of the pool is free, and its full size only after that. The steps do not count against the service's
minimum share, so incomplete responses cannot wait for each other. Beside 200 stalled chunked responses, the median of healthy calls
fell from 35 s to 14 ms (one run each, on a real node).

**Rejected.** A second budget for incomplete responses, shared by the JVM, would have added 1/32 of the heap.

**Tests.** `ServiceQueueTest.stalledResponsesReserveOnlyTheirAnnouncedSizes`, `stalledResponsesOfUnknownSizeDelayNoOthers` and
`partialResponsesThatExhaustTheirMemoryStillFinish`; `PartialResponseTest`.

**Cost.** Stalled bodies whose received bytes really take 3/8 of the pool can still delay other responses above 8 KiB.
