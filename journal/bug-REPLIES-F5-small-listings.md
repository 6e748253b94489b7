# REPLIES-F5: stalled readers delay small fetches and listings (open)

**Found by** the independent tester of retained replies. While HTTP readers of a large map stalled, small fetches and listings
failed. This is a remainder of K16.

**Cause, by reading.** `KeyReadReserve` covers only the reads of keys and map entries. Other reads are refused, whatever their
size, while half of the memory for responses is in use.

**No fix was tried.**

**Expected failure.** `BackpressureTest.smallListingIsAnsweredWhileLargeReadsFillTheMemoryForResponses`.
