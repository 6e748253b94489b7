# EFFECT-F1: after a rollback, successful holds vanished

- **Found by** a model tester of calls and deployments. Version 2 added a state field and a `callAsync` hold, and was rolled back with 20 holds open. No key recorded its hold or paused, and the next tenders made 40 holds.
- **Cause:** `changesOnRewrite` compared bytes. A value that `AddedFields` had written under another schema, and one that lacked version 2's field, both counted as changed. The result then went to version 1, whose default `onCallResult` ignores a response. A result of a retired version took the same way.
- **Fix:** `RewriteComparison` compares trees. `ResultVersion` lets the current version take over only if it overrides `onCallResult`, and after a rollback only if state would be lost. A call records whether its version overrides that method, so the default handler pauses the key even if that version is no longer loaded. See [result-versions.md](../result-versions.md).
- **Cost:** a new call mode and trigger tag in format 5. A call from before that format is protected only while its version is loaded.
- **Tests:** `ResultVersionTest`, `RewrittenStateTest`.
