# SPEED-F1: the earlier `replay` fails on format 5

**Open.** A model tester found it in a rolling upgrade from `103c1311`, and repeated it three times. A key without a call replays.

`dockslip replay` of `103c1311` exits with `unknown trigger tag 9` and a stack trace, on a key whose `onCallResult` has had an asynchronous call's result. No data is affected.

Replay reads raw `StoredRecord`s, and format 5 added that tag (`Trigger.AsyncResult.NEEDS_HANDLER_TAG`). The released program cannot be changed, so a node would have to
rewrite each record for it. That code would exist only for an earlier program, and was not built. The changelog's upgrade steps name the limit. No test shows it, because it needs the released program.
