# AUDIT-F6: an input cancelled a timer that was due long before an outage

**Found by** the independent audit that checked clients' records against the promises.

**Symptom.** A paused key had two due timers. The leader was killed 10 s later, and a cancellation that was first sent after that removed the second timer.

**Cause.** A successor dates an outage from the last entry. A blocked key's first due time writes an entry, but its later ones write none.

**Fix.** While any timer is blocked, the leader writes an entry every 0.5 s, unless a shortage has stopped its handlers.

**Rejected.** Dating the outage from the last heartbeat needs no writes. But a leader whose worker has stalled still sends heartbeats, and the
inputs that it lost would then follow the timers that they should cancel.

**Test.** `QuietPartitionTest`. The audit's script and its control pass.

**Cost.** Up to two entries per second on an otherwise idle partition with a blocked timer.

**A leak beside it.** The same audit read that `RunQueue` remembered the end of every backoff, although only a rerun after a failure removes
that mark. Keys that were throttled for their messages stayed in memory for the term. Only failure backoffs are marked now (`RunQueueTest`).
