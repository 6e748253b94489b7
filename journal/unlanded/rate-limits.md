# Rate limits

The code that this entry describes is not on main.

## Problem

The [first issuer](../deployments.md) was a token bucket alone. It could not know when a permit was used, so it
lowered its rate by the permits' validity: 100 ms cost 11%. That short validity had a worse effect on busy
machines, where permits expired in transit and calls waited for over a minute. And a backlog alone got half
of the rate, because its guaranteed quarter was granted first, which removed its demand.

| option | share of the limit | verdict |
| --- | --- | --- |
| A validity of 400 ms in the bucket | 70% | |
| Each node leases a part of the rate | near 100% if demand is steady | Not built. A limit below the node count, or a moving demand, needs the round trip anyway |
| Time slots on the majority's clock | about 98% | Not built. The limit would depend on wall clocks, across copysets |
| **A receipt for each grant, and a ledger of the last second** | at least 98% at 10, 1,000 and 10,000 per second, in virtual time | Chosen |

A node uses a grant when it arrives, and says at once how much of it. The issuer thus knows an upper bound on
each use, and the validity matters only for a lost receipt. Below the limit, a receipt waits for the next demand, so it costs no packet.

## A new issuer

It has no ledger. Assuming the worst, a whole second's permits, would stop limited calls for 1.4 s after each
handover. The bucket therefore stays: it bounds what the predecessor granted in any period, so the successor waits
only for the validity and one bucket, 450 ms. The first issuer needed no such wait.

Unused permits return to the ledger but not to the bucket. We first returned them to both, which lets a
predecessor exceed that bound.
