# A missing route or a missing resource

## Problem

`57d229ee` retried 404, 405, 307 and 308 for 21 hours, so a request for a deleted resource blocked its key. `103c1311` refused them after five minutes, so a longer bad deployment of the service
[refused every call](bugs/AUDIT-CALLS-F4-missing-route.md). One call's answers are the same in both cases. The options were compared by reasoning.

| option | verdict |
| --- | --- |
| Retry until the window ends, or pause the key | Breaks the promised refusal for every missing resource, and stops the key's timers |
| Refuse only after another call has succeeded | The same for a service with little traffic |
| After a caught refusal, add a dead letter that sends the call again | The handler may have placed another hold, so `redrive-all` would duplicate holds |
| A flag on the exception | Every existing `catch` ignores it |
| **Refuse, unless the other calls show an outage** | Chosen. A few calls keep the promised time |
| **Keep the request with an asynchronous refusal, for the redrive** | Chosen, for the refusals that remain |

## The evidence

The route is unknown for a service function, and a REST path contains ids. So the call's name stands for the route, and the whole service is a second one, for computed names.

- Only a success shows that a route exists. A gateway can send any other status without one.
- A route that has succeeded before needs eight calls whose first such answer followed its last success. If half of its requests name missing resources, 1 in 256 series is that long, and the next success ends the error.
  The first version needed two calls with one status, and counted retries too, so [a few missing resources blocked their keys](bugs/CALL3-F1-missing-resources-block-keys.md).
- A restarted node has no earlier success. The first version took 16 calls without one for an outage too. That broke `FailingCallsTest.repeatedRefusalEndsCallsThatAreEvicted`, whose 600 calls must be refused, and was removed.
- The last success must be half of the repetition time ago. "Since the call's first attempt" fails in a rolling deployment, whose old instances still succeed for a while.

The evidence is per node and in memory. Sharing it would add messages for the benefit of services with fewer than eight calls per node in five minutes, whose uncaught refusals a redrive repairs.

A wrong verdict of "outage" delays a refusal until the next success, or pauses the key at the call's deadline. Both are visible in `key list-open-calls`, and lose nothing.

## The conflict with the promised time

`103c1311` promises a refusal after `maxProcessingTime`, and the wait departs from that whenever it detects an outage. We considered removing it, and kept it because both examples catch refusals, as most handlers will:
in a long bad deployment, freight would decline every carrier, and settlement would refund every debit whose payout was refused. No redrive undoes that.
