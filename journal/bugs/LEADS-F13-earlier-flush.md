# LEADS-F13: an earlier flush reported a later refusal

**Found.** By the independent audit of earlier leads. The flush after a refused input succeeded.

**Cause.** All flushes shared one count of refusals.

**Fix.** A refusal belongs to the first flush that covers its position.

**Test.** `ProducerFlushTest`.
