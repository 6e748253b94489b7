# Call results exceed the memory for rows

**Found by** an independent audit, by reading the code, without a reproduction on a real node.

**Cause.** Full rows stopped handlers, but calls were still sent, and each result was written to the rows.

**Fix.** A partition starts no attempt while its rows wait for a checkpoint. The results of attempts in progress have
a budget already.

**Test.** `ResourceLimitTest.callsWaitWhileTheirResultsHaveNoRoomInMemory`.

**Cost.** Calls wait for a slow checkpoint, as handlers do.
