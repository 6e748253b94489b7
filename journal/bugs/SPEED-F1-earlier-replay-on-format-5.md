# SPEED-F1: the earlier `replay` failed on format 5

- **Found by** a model tester in a rolling upgrade from `103c1311`. That release's `dockslip replay` exited with `unknown trigger tag 9` on a key whose `onCallResult` had had an asynchronous call's result.
- **Cause:** a replay reads `StoredRecord`s, which belong to client protocol 3. Format 5 added a trigger tag for a flag that only a leader needs, and the records passed it on.
- **Fix:** `StoredRecord.encode` omits the leader's fields of a trigger, for every client. The protocol is then the one that its version names.
- **Wrong guess:** that a node would have to rewrite records only for an earlier program. No replay needs the flag: a candidate without `onCallResult` differs by its missing effects.
- **Cost:** a replay no longer reports a candidate that lacks `onCallResult` for a result whose run had no effect.
- **Test:** `CallRowFormatTest.recordForAReplayHasOnlyTheTriggerOfTheClientProtocol`.
