# CALLS-F9, CALLS-F10: service functions on virtual threads

Found by the independent calls audit. The growth of other keys' state made the outcomes of successful
functions unknown. While one function per core computed, 50 at-most-once calls became unknown without being
sent.

**Cause.** The JVM does not count the allocations of virtual threads, so the guard charged 10 MB per runnable
millisecond. It does not preempt them either.

**Fix.** Each attempt gets a platform thread. One that cannot start within nine tenths of its timeout is
reported as not processed. A pool was rejected, because a late interruption could reach the next attempt.
After a stall of the event loop, an at-most-once attempt also gets one second for an answer that has already
arrived.

This caused [RECORD-F1](RECORD-F1-function-timeout.md) and [RECORD-F3](RECORD-F3-computing-functions.md).

**Test.** `ThreadedServiceTransportTest`, `ServiceQueueTest`.

**Cost and limits.** One thread start per attempt, and up to `maxConcurrency` threads per service. The
throughput was not measured.
