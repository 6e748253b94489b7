# When a call's outcome is known

## Problem

Independent checks of `c7b7acf` found three wrong results. A retry after a timeout got 422 for
"duplicate in progress", the handler saw a refusal, and the charge completed. Truncated and gzip bodies
were journaled as responses. A rolling restart sent 1,635 texts to 1,595 drivers.
[Call intents](call-intents.md) had assumed that a 422 is about the request and not about the attempt.

## Refusals

| option | verdict |
| --- | --- |
| Retry 422 like 409 | Services also use 400 and 423 for this, and a validation error would never arrive |
| No refusal counts after an unknown attempt | Never wrong, but each failover sends its declined cards to an operator |
| Accept the second refusal in a row | Both can fall within the first attempt |
| **A refusal counts if its attempt started `maxProcessingTime` after the last unknown one** | Chosen. It states the assumption, and a classifier that knows the service skips the wait |

The default of 5 minutes is a judgement, not a measurement: a late refusal is visible and recoverable,
and a wrong one is neither. A function that ignores its interruption is known to be running, so
`FunctionRunner` does not rely on that time.

Attempts are not journaled, so a new leader must assume that every open call had one. Each rolling
restart would then delay the real refusals of the calls that it had held back. A planned handover
therefore ends with one row: the highest sequence that had an attempt. The successor commits the row's
deletion before its first attempt, or its own successor would trust the row too.

## Bodies

HTTP cannot tell a complete close-delimited body from a truncated one. Refusing all would break simple
HTTP/1.0 services, and comparing two attempts repeats the call and trusts a repeatable truncation. We
accept what proves its own end: a checksum, or a JSON value with a closing delimiter. Numbers and NDJSON
have valid prefixes, and are excluded. An empty body without a `Content-Type` is the one unproven case.

## Handovers

| option | verdict |
| --- | --- |
| Resign at once, and forward late results to the successor | The successor must hold those calls anyway, and results need a second path into the log |
| Stop all attempts, wait, then resign | One slow service stalls the calls of all others for its timeout |
| **Start only attempts that time out before one in flight does; resign after the last result commits** | Chosen. The deadline is never extended, and a service stalls for about its own timeout at most |

Every transfer passes through `LeaderChoice`, so one hook covers restarts, drains, moves, balancing and
low disks. A stalled disk skips it, because that transfer is a failover. When all nodes stop together,
the followers would exit before the leader's last commit, so a node that is still waiting tells its peers.

Three processes with 12 partitions made about 100 calls/s to a service with 200 ms of latency, on a busy
machine, one run each:

| run | calls | requests | unknown outcomes | p99 and maximum latency |
| --- | ---: | ---: | ---: | --- |
| Rolling restart, before | 4,860 | 4,895 | | 289 and 513 ms |
| Rolling restart, after | 5,702 | 5,702 | | 375 and 696 ms |
| At most once, with two kills and a pause | 4,823 | 4,823 | 22 | 439 and 663 ms |

A node took 0.7 to 0.8 s to stop, instead of 0.3 to 0.5 s.

## At most once

| option | verdict |
| --- | --- |
| A new leader reports every open call as unknown | No extra commit, but a crash drops the whole queue behind a rate limit or an outage |
| **Commit a marker just before each attempt** | Chosen. A zombie can send only what it has marked, which its successor never sends |

The marker is cleared after an attempt without an effect. The permit is taken after the marker commits,
since a slow commit would otherwise release a burst. Only a tenth of a second of the rate limit is marked
ahead. The marker's row exists from the call's creation, so the call stays at-most-once under a version
with another policy. It holds the recovery id, because a forced recovery may have lost its last change.

## Refusals that say nothing about earlier attempts

The wait above assumed that a service answers a retry from its record of the call. A first response was
lost, a gateway answered the retries with 400, and after the wait the handler saw a refusal of a placed hold.

| option | verdict |
| --- | --- |
| A flag on `CallRefusedException` | Each existing `catch` would still place another hold |
| Trust 402 and 422, and no other status | A guess about every service; a gateway uses both |
| Leave the call unresolved | The key's timers wait even if its handler could cope |
| **End the call as unknown** | Chosen. An uncaught one pauses the key, and `resolve-call` accepts it |

This is the second option of the first table, with its cost: a decline that is in flight at a failover goes
to an operator. A classifier, `Idempotent-Replayed` or a `maxProcessingTime` of zero avoids that.

## Final answers

404, 409 and redirects were retried for 21 hours. Refusing them at once would turn each deployment of the
service, and each lock conflict, into refusals. They now count once they have been repeated for
`maxProcessingTime`. The floor of a minute is a judgement; it keeps a policy of zero from refusing at the first
409. 401 and 403 stay unbounded, because an operator can fix a credential, and nobody can undo a refusal.
Stripe's two headers are read by the default classifier: no other meaning of them is known, and a separate
classifier would help only those who knew that they needed it.

## Attempts that never left

A header supplier that outlasted the timeout made an unsent text unknown, because the engine's timeout came
before the transport's report. Shorter deadlines in the transport cannot help while its thread is blocked. The
timeout and the transport now race for one atomic state, so an attempt is either sent or known to be unsent.

A service that closes an idle connection looks the same as one that loses a response. Shorter idle times
only make that rarer, so at-most-once calls use a new connection each. The cost is a handshake per attempt; it
was not measured.

## Declaring that a service deduplicates

The freight example would have texted twice through a provider without idempotency keys. Its texts are now
at-most-once unless a property says otherwise.

| default for all services | verdict |
| --- | --- |
| At most once | Each failover would pause the keys of every existing program, whose services do deduplicate |
| None, so that each service must declare | Breaks every program, and the quickest fix is to paste the old default |
| Detect it | Needs a duplicate request, which is the harm |
| **Deduplicating, and the template and the manual name the alternative** | Kept |

## Seed 29013634 of the simulator

At 57d229ee, a key paused at a call's deadline 2.04 s after its handler ran, with a window of 3 s. The
checker expected 2.7 s. A clock had jumped at 11.60 s and its node was killed, and the lower bound of the
partition's time stood at 11.598 s when the handler ran at 12.289 s. The window must start at that bound: no
node can prove that the first attempt came later, and a later start could send after the service has forgotten
the id. The product was right, and the checker now counts from the invocation's time.
`CallTest.windowStartsAtTheLowerBoundOfDisagreeingClocks` scripts the cause.
