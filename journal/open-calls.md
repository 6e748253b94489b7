# Open calls and blocked timers

## Problem

A handler set a 5 s timer, and then called a service that answered 500. Six minutes later the timer
lag was 0, `key state` showed no error, and the call could not be resolved for 21.6 hours. Each part
followed from a deliberate choice:

- A busy key gave up its timer hint, and the lag was read from the hints.
- Attempts and errors lived only in the event loop's `PendingCall`.
- Only a call's deadline proved that no node would send it again.

## Counting blocked timers

| option | verdict |
| --- | --- |
| Keep the hint, and let the cursor wait at it | One blocked key would stop every later timer |
| Leave the hint behind the cursor | A new leader would treat every blocked key as an overdue timer, and could no longer skip the tombstones before `firstHintTime` |
| A heap in the leader's memory | A successor cannot rebuild it without reading every busy key, and an outage can block millions |
| **A second index, `BLOCKED_TIMER`** | Chosen. The lag is its first row, on any leader, and it also lists the keys |

A key with timers now has a hint or a row in that index, never neither. The key's row needs no new
field, because "timers and no hint" says which. A busy key keeps a hint until its timer is due.
Indexing every busy key would rewrite a row whenever a hot key postponed its timer.

A timer whose own invocation waits for a call counts too. Its text has not been sent, which is the
failure that the alert is for. That costs such a firing one more insert and delete.

## Attempts and errors

The leader reads them from its `PendingCall`s. Memory alone would show "0 attempts" after a failover,
which invites an operator to conclude that nothing was sent. A write per attempt would turn a
service's outage into log traffic. The row is rewritten when the count has grown by a quarter: by
calculation about 40 times for the 20,000 attempts of a default window.

`CALL` rows are ordered by queue, so `CALL_BY_KEY` finds those of a key. The windows in memory would
not do: they hold 2,048 calls per queue, and an outage queues more.

## Stopping a call

Letting `resolve-call` act at once would race with an attempt in flight: the operator records a
refusal while the service completes the charge. The operator must also ask the service *after* the
last attempt, so stopping and resolving are two commands.

Moving the deadline forward looked sufficient, since no attempt starts within a timeout of it. But a
successor whose version has a shorter timeout would send again. The row therefore has a stop time of
its own. The leader ends the stop early when its scheduler confirms it, unless a predecessor's
attempt can still be in flight.

The first version stored the clock's upper bound plus the timeout, as a timer does. The simulator
rejected it in 3 of 2,000 runs: after clock faults, a stop was still waiting five minutes later. The
condition is now monotonic: a predecessor's attempts have ended once the term is one timeout old. A
handler's bound also omits the uncertainty, because ending its wait early loses nothing. The next
3,000 runs had 2,263 stops, 32,317 invocations with a wait timeout, and no violation.

## Bounding a handler's wait

| fate of the call after `maxWait` | verdict |
| --- | --- |
| Cancel it | The outcome is unknown, and a hold could exist that no state mentions |
| Pause the key | The timers still would not run |
| Run timers while the invocation is open | Breaks the key's serial order, and a replay would see other state |
| **Continue as an asynchronous call** | Chosen. The id stays, and the result arrives once, in `onCallResult` |

The timeout is journaled in place of a result, so a replay sees it even when the result is already
in the inbox. The exception is checked, because no default is right: a dead letter forgets a call that
may take effect, and a pause defeats the bound. It differs from an at-most-once call's unknown
outcome, which is final and has no later result.

## The console's repeated click

The first click revealed the outcome line above the table, which moved every row down. Removing the
resumed key's row then moved the rows below it up. Three clicks at one position resumed three keys.
Disabling the clicked button had not helped, since the later clicks hit other buttons. The outcome
now lies outside the flow, and a button accepts a mouse click only if the pointer was moved onto that
very command. A delay after each refresh was rejected: any constant is wrong for some user.
