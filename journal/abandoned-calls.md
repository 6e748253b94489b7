# Failures after a call

## Problem

A handler placed a hold and threw a `TerminalException`. The dead letter discarded the state that
recorded the hold, and the key's next event placed a second one. The `DEAD_LETTER` policy and `key skip`
did the same. Three earlier fixes had each paused one case: an uncaught refusal, a failure before a
journaled call, and a divergent redrive. None covered a failure in `onCallResult`, and the default of
that method dropped a late response.

## Decision

A run no longer decides whether its dead letter is allowed. `Invocation.listCallsWithEffect` lists the
journaled calls and the call whose result is the trigger, and the two places that write a dead letter,
`InvocationRecorder` and `key skip`, ask it. That removed one kind of recovery and two special cases.
It also keeps `replay` from reporting each old dead letter with a call as a difference.

| way to abandon | verdict |
| --- | --- |
| A subclass of `TerminalException` | Does not cover the failure policy, or an uncaught refusal |
| A flag of the failure policy or of the service | Covers calls that are added later, which nobody has considered |
| A name that also covers later calls | A loop's second hold would be abandoned with the first |
| **`abandonCall(name)`, for the calls made so far** | Chosen. It is part of the run, so nothing is stored |

A redrive's earlier calls count as abandoned, because its key has already continued without them.

`key purge-inbox` keeps call results. `deleteKey` commits a record like any change, and open calls still
deliver their results. `key purge-type` needs no flag: it deletes every record of every hold of that type,
says that it drops the calls, and leaves no key that could continue.

A result that was late before format 4 cannot be told from that of `callAsync`. Treating both as late
would pause each key with an open text at the upgrade, so those stay ordinary.

## Resolutions

`resolve-call` decodes its response with the declared codec before it commits. It may also replace an
unknown outcome, if that has paused the key and no journaled request follows it. Without that, each
[refusal after an unknown attempt](call-outcomes.md) would have needed a deployment or a skip.

## Call ids after a recovery (CORE-F3, UPGRADE-F18)

An asynchronous id is independent of its request if a journaled request needs it, or if it is of format 2.
The lost history may have sent it with another request, and the copy cannot show that.

| option | verdict |
| --- | --- |
| New ids | Undone earlier: an equal request took effect twice |
| Refuse the redrive | Misses open invocations, and ids that the redrive stores only later |
| Run again with other ids, and pause only if the run diverges | Fewer pauses, but misses a request that only the lost history journaled |
| **Pause a successful run that has stored or format-2 ids and an asynchronous call** | Chosen. `key retry --force` overrides it |

The override is in the leader's memory, so a failover pauses the key again. One case is left: the lost
history redrove a letter twice, with a `call` that used the id, and the run after the restore makes the
same `callAsync` with no `call` behind it. Only pausing every asynchronous call of an earlier
invocation would cover it.
