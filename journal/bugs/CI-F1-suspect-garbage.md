# CI-F1: an innocent suspect was quarantined for another run's garbage

**Found** when `ContainmentTest.slowKeysRunOnceAndInOrderBesideKeysThatFillTheHeap` failed once. A directed variant of it failed in 3 of 8 runs.

**Cause.** After the heap is exhausted, the suspects run again one at a time. An innocent one that started directly after the guilty one found the reserve freed and the heap full of garbage, and was quarantined with "heap is exhausted".

**Fix.** `IsolatedPool` collects the garbage before a suspect runs, if the reserve has been freed.

**Test.** `SuspectRunTest` fails without the fix. We have no figure for the directed variant after the fix: that run timed out on an overloaded machine.

**Not covered.** Suspects that are service functions, and a suspect that runs while a new faulty run fills the heap.

**Cost.** One full collection, which the suspect's own allocations would have forced.
