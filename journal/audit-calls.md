# Audit of calls and commands

A model that had not written [abandoned calls](abandoned-calls.md), [call outcomes](call-outcomes.md) or the
[precondition](bugs/K14-delayed-commands.md) read their code, and ran a scripted application and a scripted service against three node processes.

## Finds

| id | class | find | result |
| --- | --- | --- | --- |
| AUDIT-CALLS-F1 | loss | Resolving an unknown outcome resumed its key without changing the key's version. A delayed purge then deleted an event that was accepted later, because an inbox reuses its sequences. A delayed skip abandoned the resolved call | Every resolution changes the version. That replaced the purge's own check of a stopped call. `CallResolutionTest.delayed*` |
| AUDIT-CALLS-F2 | wrong answer | With a `maxProcessingTime` of zero, a lost response and then a minute of 409 or 404 ended as a refusal. At 57d229ee neither was a refusal, so that policy never spoke of them | Such a call ends as unknown. `CallRefusalTest.repeatedAnswerAfterALostResponseIsUnknownWithoutProcessingTime` |
| AUDIT-CALLS-F3 | availability | One 404, a long outage with 503, and another 404 counted as a repetition, which paused the key just before the service was back | A failed attempt restarts the repetition. `answersAroundAnOutageAreNoRepetition` |
| AUDIT-CALLS-F4 | availability | A route that is missing for over `maxProcessingTime` refuses every call, and a redrive replays the refusal | A redrive makes that call again. `redriveSendsACallThatAMissingRouteHasRefused` |
| AUDIT-CALLS-F5 | availability | A clean stop of all nodes counted as a failover. Of 12 calls that had only had 429, all 12 declines after the restart were treated as following an unknown attempt | A stopping leader records its attempts also without a successor: 24 of 24 were plain refusals. `shutdownOfAllNodes*` |

The first fix for F5 failed its test. A stopping node was elected, and stopped before it had resumed any call, so its row lacked
the states that it had inherited. The row now passes them on.

## The defaults

**A decline during a failover** waits for about five minutes, and then pauses its key. So does one that follows a 503. The default cannot do
better, because gateways also answer 402, for an exhausted quota. Only the application knows its service, and both examples classify their declines.
After F5, a planned stop no longer causes it. In the run below, all 190 declines arrived as refusals.

**A 404 during a deployment** is retried as before for five minutes, or for one under a short `maxProcessingTime`. After that it is worse than
at 57d229ee (F4).

| option for F4 | verdict |
| --- | --- |
| Refuse only once the service has answered another call | A service with little traffic would again get a final 404 for hours |
| Refuse only a 404 with a JSON body | Gateways and frameworks send JSON for a missing route too |
| A redrive resends a last call that 404, 405 or a redirect has refused | Built. The journal does not store the verdict, so the status decides. It does not cover `callAsync` or a caught refusal |

## What held

| tried on real nodes | result |
| --- | --- |
| After a call: a terminal exception, the `DEAD_LETTER` policy, a stack overflow, `System.exit`, an oversized value or call log, an undecodable response, a caught timeout, a refused second call, and a second call under an abandoned name | the key paused |
| A failure in `onTimer` after a call, and in `onCallResult`; a late response without `onCallResult` | the key paused |
| `skip` of five such keys | 409, which names the call |
| `deleteKey` with an open asynchronous call | the result arrived |
| Open calls of 57d229ee, whose handlers fail after the upgrade | the key paused |
| At-most-once calls that get 429, 404 and 401, a refused connection, or a failed TLS handshake | retried |
| 461 calls, half of them at-most-once, across a kill and a stop of all nodes | no false refusal, no second id, and no repeated at-most-once effect |
| An entity tag that is outdated, truncated, repeated, or for another key or command | refused, or no further effect |
| The count of paused keys, across the upgrade, skips and restarts | equal to the length of their list |
| The invocation count of `/v1/cluster` after 120 and 170 events | exact |
| A second process with a member's id and addresses | it exited with 70, and the member logged no warning |
| The console's Resolve button for an unknown outcome | works; now in `ConsoleTest` |

The console's rates, disagreeing clocks and changes of the application's version were not tried.

## Cases that were left open

- **CORE-F3.** The remaining case was real: `AsyncCallIdTest.idThatOnlyALostRedriveHasJournaledIsNotReused`. The restored
  copy equals one whose letter was never redriven, so only pausing every redrive with an asynchronous call covers it. That is now the rule for letters from before a recovery, since an operator starts a redrive anyway.
- **A wait that timed out before the upgrade.** The call's row equals that of `callAsync`. A handler without `onCallResult` lost the
  response on real nodes, as it does at 57d229ee. The upgrade step that requires that method covers it, although `isLate` is false.
- **Underscores in `init`.** The JDK's `HostnameChecker` rejects such a name for any certificate, so no client could connect. The error now says so.
