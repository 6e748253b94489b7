# HTTP-F6: the replies of one batch exhausted the heap

**Found.** By the independent HTTP audit. 100,000 replies of 1.9 kB ended in `OutOfMemoryError`.

**Cause.** Every reply, and then a JSON tree of it, was kept outside the budget until the response was
encoded.

**Fix.** `BatchResults` encodes and charges each result as it arrives. One that does not fit keeps its
outcome, and has `detail_omitted`.

**Test.** `ResponseSizeTest.batchOmitsTheRepliesThatExceedItsMemory`,
`HttpConnectionTest.runningRequestReservesMemoryUntilItIsAnswered`.

**Attempts and cost.** Status 429 was rejected: the events are applied by then, and a sender that repeats the
batch, as the documents say, would get no further. An omitted reply remains in the key's journal.
