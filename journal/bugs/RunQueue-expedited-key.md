# An expedited key could have two runs at once

**Found by** the author of the [K8 fix](K8-slow-resend.md), on rereading it. No release had it.

**Symptom.** With more runnable keys than the run queue's memory holds, a key started a second run while its first was detached.

**Cause.** A scan also queued the keys that were expedited, and `RunQueue.dequeueKey` did not remove a key from the new queue.
The simulator's seeds had passed.

**Fix.** It removes the key from every queue.

**Test.** `TimerOrderTest.expeditedKeyThatAScanQueuesAgainHasOneRunAtATime`.
