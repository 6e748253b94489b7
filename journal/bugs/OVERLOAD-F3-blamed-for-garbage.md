# OVERLOAD-F3: a function was stopped for its garbage and other runs' memory

**Found.** By the independent overload audit. Three at-most-once functions dropped 70 MiB each and waited, while 80 correct
handlers held 400 MiB of a heap of 1 GiB. All three calls ended as unknown without being sent.

**Cause.** The collection before a stop confirms only the heap's total growth. The guard then stopped the callbacks that had
allocated most, although its limit is below what `HeapShare` admits.

**Fix.** Below five eighths of the heap, a callback is stopped only if the growth exceeds the limit after subtracting all that the
others may retain.

**Rejected by reasoning.** Requiring only that its own allocation exceeds the limit would still stop a function with more garbage.

**Test.** `AllocationWindowTest`. The audit's case also passes with 600 MiB of garbage, with five handlers of 80 MiB, and with
a heap of 2 GiB.

**Cost and limit.** Runs that fill the heap at the same time, or beside one with much garbage, are stopped later. From five
eighths on, garbage can still cause the stop of an innocent function, because the JVM does not tell what a thread retains.
That part is open: `AllocationWindowTest.garbageIsNotBlamedWhenTheHeapIsContended` shows it as an expected failure.
