# LEASE-F1: stalled response bodies delayed healthy responses

**Found.** By the independent tester of CALLS-F6's fix. 200 responses of 20 KB stalled, and the others took a median of 35 s.

**Cause.** A regression of that fix. Every response above 8 KiB reserved 1 MiB, so the stalled ones filled the pool and timed out in series.

**Fix.** An uncompressed response with a `Content-Length` reserves only that. The bytes are counted before the head is parsed, so the
reservation is lowered afterwards.

**Test.** `ServiceQueueTest.stalledResponsesReserveOnlyTheirAnnouncedSizes`. **Cost.** None measured.

**Open.** Chunked and compressed responses still reserve 1 MiB: `stalledResponsesOfUnknownSizeDelayNoOthers` is an expected failure.
Growing reservations were not tried, because incomplete responses could then fill the pool and wait for each other.
