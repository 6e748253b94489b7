# LEADS-F12: repeats got no outcome at the backlog quota

**Found.** By the independent audit of earlier leads. A processed event got 429.

**Cause.** The quota was checked before deduplication.

**Fix.** Repeats pass the backlog quota, and the client batches them apart from new inputs.

**Test.** `RepeatedInputTest.repeatsAreAnsweredAtTheBacklogQuota`.

**Attempts and cost.** The first fix also admitted repeats during a disk shortage, which `DeduplicationTest`
caught. A batch writes its producer's row, so a shortage still refuses it.
