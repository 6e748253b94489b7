# APP-F4: garbage counts as retained

Found by the independent application audit. A run that built and dropped a list of 13 MiB 200 times was quarantined.

**Cause.** The estimate was the old generation's size after any collection. Each young collection promoted the list
in progress, and the limit came before G1 collected the old generation.

**Fix.** `HeapPolicy` suspends the suspects at their next poll, has the old generation collected, and stops them only if
they still exceed the limit. A full collection would outlast the election timeout, so nodes run `System.gc()` as a
concurrent cycle. That frees only empty regions, so `OldGenerationCollector` then allocates until G1's mixed collections
are over. The application's own threads get the same check.

**Wrong guess.** The first version collected at once, and kept the rule that a sixteenth of the heap after a stop is
conclusive. Three runs that built 3 million elements per JDK call were all quarantined: the cycle counted the lists in
progress, and one further call exceeded the sixteenth. The collection now waits up to 1 s for the suspects to reach a
poll. A verdict without a collection needs a quarter of the free heap allocated without a poll, on a half-full heap.

**Tests.** `StopTest.garbageInTheOldGenerationCausesNoStop` and `garbageOfLongJdkCallsCausesNoStop`.

**Cost.** Each of a real fault's three stops takes a collection. With heaps of 1 GiB on a loaded machine, a loop of small
objects was quarantined after 9.6 s. One JDK call that allocates over a quarter of the free heap can still be misjudged.
