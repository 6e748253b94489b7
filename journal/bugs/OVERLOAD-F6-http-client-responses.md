# OVERLOAD-F6: downloads with the JDK's `HttpClient` stopped a majority

**Found.** By the independent overload audit. 2,000 handlers each downloaded 5 MiB and held them for 3 s. Two of three nodes
with heaps of 1 GiB ran out of memory.

**Cause.** The client collects a body on its own threads. Their allocations were charged to no run, and they reach no poll. A
thousand requests are in flight before the first response shows its size, so admission alone comes too late.

**Fix.** The rewriter wraps the body handler of `send` and `sendAsync`. `GuardedBodySubscriber` reserves the declared length at the
first buffer, or else each buffer as it arrives, from a third of the heap. A body that does not fit fails, and its run is
repeated without evidence against the input. `HeapShare` learns the size from that run, and admits fewer. A reservation ends with
its run, or at its timeout.

**Failed attempt.** The first version charged the received bytes to the run, and left suspension and shedding to `HeapPolicy`. That
reacts at five eighths of the heap, and only after a collection. Two runs had over 120 elections and quarantined 12 and 14 correct
keys, and a third lost a node. With reservations, all 2,000 finished with 13 elections, as many as the start takes.

**Test.** `ResponseMemoryTest`, with declared lengths and with chunks.

**Cost and limits.** A repeated run sends its request again. Service functions are not refused, since their outcome would be lost;
`maxConcurrency` bounds them. Mapping or custom subscribers, push promises and requests from the application's own threads are
not covered, and remain part of [K3](K3-several-nodes.md).
