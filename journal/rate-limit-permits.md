# Permits for distant nodes, and without an issuer

[One issuer](deployments.md#one-rate-limit-for-the-cluster) gave no calls to a node beyond 100 ms, and none to anybody while its partition had no leader ([J34](bugs/J34-permits-need-a-near-leader.md)).
The limit must still hold in every window of one second, without trusting any two clocks to agree.

## Long round trips

A holder knows only that its grant was issued between its demand and the answer. So a permit's validity *W* must exceed the round trip, and the attempts of a second can use the tokens of 1 s + *W* + one bucket.

| option | verdict |
| --- | --- |
| A longer validity for all | 500 ms would lower every cluster from 89% to 66% |
| A distant permit costs more tokens | Wrong: near permits fill the rest of the window |
| A log of grants | Exact, but memory grows with the rate |
| **The rate follows the longest validity of the last 1 s + *W*** | Chosen. In any window, take the earliest permit: the rate was lowered from its grant to the window's end |

A holder extends its demands only after two independent round trips were late, because one stall would otherwise slow the whole cluster. `PermitIssuerTest`, in percent of the limit:

| nodes | limit per second | round trip, ms | stalls | before | after |
| --- | --- | --- | --- | --- | --- |
| 9 | 5,000 | 2 | no | 89 | 89 |
| 9 | 5,000 | 2 | yes | 76 | 76 |
| 60 | 800 | 20 | yes | 79 | 78 |
| 1 | 5,000 | 160 | no | 0 | 78 |
| 3 | 800 | 160 | yes | 0 | 68 |
| 9 | 800 | 300 | no | 0 | 67 |

The zeros follow from the validity, and were not run. An at-most-once service also marks calls ahead for the validity, instead of for 100 ms.

## Without the issuing partition

A node that cannot reach that partition cannot know that it has stopped issuing. So the issuer must depend on something that the node can withdraw.

| option | verdict |
| --- | --- |
| The control group issues | Moves the single dependency |
| A majority of partitions elects the issuer | With two copysets, the loss of one leaves no majority |
| Three issuers with a third each | Every holder needs three sets of permits, and live calls have priority only per issuer |
| A fixed reserve per node | Lowers the rate of every healthy cluster |
| **Each founding partition owns a share, and lends it for 5 s at a time** | Chosen. It stores nothing, and both sides of a cut keep their shares |

All loans go to one role, so a new leader can lend at once. To issue a share itself, it must have held the lease and heard no request for 6.5 s: the loan, the longest validity and one window.
Shares are whole numbers, since each bucket can round up by one. A node without a share asks the other members in turn.

## Changes of the issuer

A predecessor's extended permits, or a share's own issuer, can overlap the successor's first window. A rest of 400 ms covers the former, and one token per share the rounding.

**The first version always paid both.** Six cases of `RateLimitTest` fell below their 85%, to as little as 71%, because each start and each rebalancing cost half a second. Now every answer to a loan request says whether the node
has had extended permits or its own issuer in the last 1.5 s. If no member has, the change costs one round trip.

## Limits

- An issuer that is cut off just as the cluster's format rises to 5 still uses the whole limit, beside nodes that take their shares back. The format rises only when all members have reported.
- A process that restarts within 1.5 s forgets that it has issued its own shares, so one window can have one attempt too many per such node.
- Beyond 500 ms, a node gets no permits. Without an issuer, a node's calls mostly get its own shares.
