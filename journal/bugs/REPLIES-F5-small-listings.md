# REPLIES-F5: stalled readers delayed small fetches and listings

**Found by** the independent audit of retained replies. While HTTP readers of a large map stalled, small fetches and listings
failed. This is a remainder of K16.

**Cause.** `KeyReadReserve` covered only the reads of keys and map entries. Other reads were refused, whatever their
size, while half of the memory for responses was in use.

**Fix.** A second reserve answers fetches, peeks, and listings of failures, outcomes and calls, of up to 64 KiB. A fetch
that has to wait for emits holds no such memory, and is admitted.

**Tests.** `BackpressureTest.smallListingIsAnsweredWhileLargeReadsFillTheMemoryForResponses` and
`smallFetchIsAnsweredWhileLargeReadsFillTheMemoryForResponses`.

**Attempts and cost.** Sharing one reserve was rejected: busy consumers would keep key reads out of it. A partition at its limit
can hold another 192 KiB, and computes a large listing once before it refuses it. Reads of the journal have no reserve.
