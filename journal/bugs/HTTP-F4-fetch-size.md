# HTTP-F4: `fetch` got 429 forever

**Found.** By the independent HTTP audit. With 240 partitions, each response had 65 MB, even with
`max_bytes=1`.

**Cause.** Each partition returns at least one block, and the response held all of them.

**Fix.** A fetch reads 16 partitions at a time, from a random one on, and stops at `max_bytes`.

**Test.** `ResponseSizeTest.fetchOmitsPartitionsBeyondMaxBytes`.

**Attempts and cost.** Taking answers in arrival order would starve a slow partition. A fetch that finds
nothing takes one round trip per 16 partitions instead of one in all.
