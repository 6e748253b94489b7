# OVERLOAD-F2: the garbage of blocked runs stopped their key type

**Found.** By the independent overload audit. After 300 runs had each dropped 5 MiB and blocked, none of 75 timers of their
key type fired in 83 s. The fix of [APP-F1](APP-F1-blocked-runs-fill-heap.md) had caused it.

**Cause.** `HeapShare` compared half of the heap with its whole usage, including the young generation's garbage. Once the runs
waited, nothing allocated, so no collection came.

**Fix.** It now counts what survived the latest collection, plus what the leased callbacks have allocated since. While a lease is
refused, `HeapPolicy` requests collections: at once if they can help, and otherwise every 5 s. They never confirm a stop,
because no suspect was suspended for them. Reservations had the same fault, so the running callbacks' mean is bounded by
the live heap, and a callback past its timeout reserves nothing.

**Rejected by reasoning.** Bounding the charges by the heap's growth fails in a steady state, where new runs replace the memory
of finished ones and nothing grows.

**Test.** `BlockedRunMemoryTest.garbageOfBlockedRunsDelaysNoOthers`. The audit's 75 timers were at most 16 ms late.

**Cost and limit.** Concurrent collections while runs wait. If half of the heap really is live, the garbage of blocked runs
still counts against their share.
