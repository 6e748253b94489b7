# THROTTLE-F1: healthy calls of a burst waited for its retries

**Found by** the independent audit of K16's fix. In a batch of 16 hanging, 16 healthy and 16 hanging calls, the healthy ones were
sent after 68 s instead of 6 s, at a timeout of 2 s.

**Cause.** A regression of that fix. The timeouts lowered the limit to one slot, which `DEFERRED` calls shared with the retries.
They also started from the last call only.

**Fix.** Retries after timeouts do not count against their limit, and yield to them. They start from both ends of their queue,
with equal slots for each, and at least one probe. A single probe that changed ends took longer than before the
regression if both ends hung.

**Test.** `FailingCallsTest.healthyCallsWithinABurstDoNotWaitForItsRetries`.

**Cost.** While deferred calls wait, each queue of such retries has only a sixteenth of the slots.

**Left by that fix, and closed by [three queues](../call-queues.md).** With 32 hanging, 16 healthy and 16 hanging calls, the last healthy one is sent after 35 s (37 s before the
regression). `healthyCallsWithinABurstAreSentWithinFourTimeouts` showed that. With 48 hanging and 200 healthy
calls in random order it takes 8.6 s, just above the audit's limit of four timeouts; the simulated order stays within that limit.
