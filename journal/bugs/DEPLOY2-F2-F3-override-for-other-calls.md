# DEPLOY2-F2, F3: an `onCallResult` for other calls discarded a hold

- **Found by** a model tester of the fix of [EFFECT-F1](EFFECT-F1-result-lost-after-rollback.md). Version 1 records the results of texts, and ignores other names. Version 2 adds a state field and a hold. After `deploy` of the first jar instead of `deploy rollback`, 20 of 20 successful holds vanished (F2). So did those that waited in a paused key's inbox while the next deployment unloaded the rolled-back version (F3).
- **Cause:** any override of `onCallResult` counted as knowing every result.
- **Fix:** a version knows a result only if it also declares the call's service itself. Otherwise the result stays with the call's version, or its key pauses.
- **Rejected:** treating the deployment of a previous jar as a rollback. It changes what the next `rollback` activates, and misses a reverted build, which has a new hash.
- **Cost:** a version that drops a service cannot take over its remaining results. If the call's version cannot handle them, their keys pause until a version declares the service.
- **Second fix (F3):** both versions can use one service, while the current one ignores the call's name. A run without an effect therefore does not consume another version's result. The call's version runs instead, and if that is not loaded, the key pauses or a refusal becomes a dead letter. See [result versions](../result-versions.md).
- **Cost of the second fix:** if a jar is unloaded while its calls are open, a result that the next version ignores on purpose pauses its key too, until a version calls `abandonCall` or an operator skips it. A result that changes version has the key's inline data encoded twice more.
- **Tests:** `ResultVersionTest`: `resultStaysOnItsVersionIfAJarWithoutItsServiceIsDeployedAgain`, `resultOfARetiredVersionPauses*` and `resultThatTheCurrentVersionIgnores*`.
