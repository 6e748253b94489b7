# CONNECT-F4: a busy sink kept fencing its successor

**Found by** the independent connector audit. A second process with a round-trip time of 80 ms to Kafka never started, and the two
aborted each other's transactions for as long as the load lasted.

**Cause.** A fenced instance learned of a successor only from its first commit, and initialized again before that.

**Fix.** A starting instance writes an announcement to the cursor topic, outside any transaction. An instance that finds another's
after its own stops. Of two that start together, at most one can find that.

**Rejected.** Stopping whenever Kafka fences, which it also does after a transaction's timeout. A longer delay, which only moves the
limit. Announcing after the initialization, which a busy predecessor can starve.

**Test.** `TransactionWriterTest.fencedInstanceStopsBeforeItsSuccessorHasCommitted`.

**Cost.** One more record per start, and a read of up to 8,192 offsets after a failed transaction. A successor that ends between its
announcement and its initialization can stop its predecessor at a later failure.
