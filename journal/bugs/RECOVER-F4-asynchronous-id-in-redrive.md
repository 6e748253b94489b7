# RECOVER-F4: a redrive changed an asynchronous call's id

**Found by** the independent recovery audit. A handler passed the id of a `callAsync` to a `call`, and failed. Another event changed
the state that the first request read. The redrive then failed as nondeterministic. A request that read the clock paused its key without any redrive.

**Cause.** A regression of [CORE-F3](CORE-F3-call-id-after-restore.md)'s fix: the id hashes the request, which is journaled only when the invocation ends.

**Fix.** Each intent stores the ids of the run's earlier asynchronous calls, as an optional end of the invocation's row. A run first derives
its ids as before. If one has changed and the run diverges, it is repeated with the stored ids [that it needs](SETTER-F5-sibling-call-id.md). `replay` takes the ids from the record's calls or,
for a failed redrive, from its replay of the earlier failure. Without that failure, it counts the record as having unknown state.

**Rejected.**
- Always using the stored ids. Two redrives around a restore would send different requests under one id, even if no service knew that id.
- Sending the first run's request. The service would get another request than the one that the committed state reflects.
- Hashing only after a recovery. An equal request would then get a new id, and take effect twice.

**Failed attempt.** Refusing a redrive after a restore if its request has changed, so that a kept id never gets two requests. After the restore, the request can
equal the first run's, while the lost redrive sent another. The restored state is then identical to one without a lost redrive. Only refusing every such
redrive would help, and the docs promise that it works.

**Test.** `AsyncCallIdTest`. It replaces an expected failure in `CallIdReplayTest`, which built its invocation without an intent, and
demanded the first rejected option.

**Cost and limits.** About 50 bytes per such call in an intent, and a second run after such a change; not measured. An id that a service has
received cannot also follow the request. If such a dead letter is redriven both in a lost history and after the restore, the service sees
one id with two requests, and the first one's effect stands. An intent that was stored before this fix has no ids.
