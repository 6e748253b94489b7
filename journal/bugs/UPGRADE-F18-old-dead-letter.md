# UPGRADE-F18: a dead letter of format 2 reuses a call id after a restore

- **Found by** the independent upgrade audit. On `3f50a6f`, a handler ran `callAsync` and `call`, and became a dead letter. After the upgrade it was redriven, restored from a backup, and redriven on different state. The service got two requests under one id.
- **Cause:** an invocation keeps the form of ids that its first journaled call has, and the ids of format 2 do not depend on the request. This is a remainder of CORE-F3, which its journal file named but no user document did.
- **Attempt, undone:** commit `79d5748c` gave a redrive's asynchronous calls the new form, and kept only the old ids that journaled requests needed. That fixed the reported case. An independent audit then found two regressions:
  - REDRIVE-F2: an unchanged request was sent under a second id, and so took effect twice. That needed only a restore across the upgrade, with a redrive that was open in the backup or had run on the other release. The copy does not show which release ran it.
  - REDRIVE-F1: `replay` called a deterministic handler nondeterministic, if a record needed ids of both forms.

  A repeated effect is worse than the original bug, which also needs a different state at the second redrive.
- **Wider trigger:** in the simulator, an open invocation of format 2 also reuses an id, if its `call` ends differently after the restore. New ids would repeat the asynchronous calls of every invocation that is open in a backup of `3f50a6f`.
- **Fix:** such an invocation [pauses its key](../abandoned-calls.md) after a recovery. `Format2InvocationTest` and `AsyncCallIdTest` check the two halves.
