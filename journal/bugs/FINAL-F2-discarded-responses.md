# FINAL-F2: discarded responses of blocked runs failed other downloads

**Found.** By the independent final audit. On a heap of 1 GiB, 17 handlers each downloaded and discarded 20 MiB, and blocked for
25 s. Another key type's download was refused and repeated for as long. The fix of
[OVERLOAD-F6](OVERLOAD-F6-http-client-responses.md) had caused it.

**Cause.** `ResponseReservation` summed a run's bodies until its end, and refused without looking at the heap.

**Fix.** A body beyond the budget is accepted if the bodies that no collection has examined fit the budget, and take at most half
of the heap together with what survived the latest collection. A refusal requests a collection, as one of `HeapShare` does.
Reservations can now exceed the budget, so a run's earlier reservation no longer exempts its further bodies.

**Test.** `ResponseMemoryTest.discardedResponsesOfBlockedRunsRefuseNoTransfer`.

**Cost and limit.** Garbage can still repeat a run before the requested collection ends; these can be 5 s apart. If half of the heap
really is live, discarded bodies count until their runs end.
