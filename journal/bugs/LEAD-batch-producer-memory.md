# A batch's producer was outside the HTTP budget

**Found.** By reading the code. No node was driven out of memory.

**Cause.** A small batch was charged 2 KiB, but its producer has a sender and an opening request for each
partition.

**Fix.** A batch that opens a producer reserves 1 KiB per partition, or gets 429. That size is estimated from
the objects, not measured.

**Test.** `ResponseSizeTest.batchIsRefusedIfItsProducerExceedsTheMemory`.
