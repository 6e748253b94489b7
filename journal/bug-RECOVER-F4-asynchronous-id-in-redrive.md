# RECOVER-F4: a redrive can change an asynchronous call's id (open)

**Found.** By the independent recovery tester. A handler passed the id of a `callAsync` to a `call`, and failed. Another event changed the state that the first request read. The redrive then failed as nondeterministic.

**Cause.** A regression of [CORE-F3](bug-CORE-F3-call-id-after-restore.md)'s fix: the id hashes the request, which is journaled only when the invocation ends.

**Options examined, none built.**
- An id without the hash for calls that precede a synchronous one. A first run cannot know whether one follows, and two redrives around a restore would again send different requests under one id.
- Hashing only after a recovery. An equal request would then get a new id, and take effect twice.
- Journaling these ids with each synchronous call. This is the right fix. It changes the rows of invocations and dead letters, and the records that `replay` reads.

CORE-F3's fix stays, because its bug silently dropped a call, while this one leaves a dead letter.

**Test.** `CallIdReplayTest.asynchronousCallBeforeAJournaledOneKeepsItsIdInARedrive`, an expected failure.
