# HTTP-F9: a pipelined event overtook the batch before it

**Found by** the independent HTTP audit, in 100 of 100 pairs on one connection.

**Cause.** `Concurrency` let two writes overlap if their resources differed. A batch's resource was its producer, which never equals a key.

**Fix.** A batch may touch any key, so `Concurrency.Batch` overlaps only with batches of the same producer, which order themselves by position.

**Test.** `HttpApiTest.pipelinedEventFollowsAnEarlierBatch`.

**Cost.** Batches of different producers on one connection run one after another.
