# Time: bounds from a majority of clocks

## Problem
A timer must never fire early, even if one node's clock is minutes wrong or jumps. A fast clock fires early. A slow clock does too, by arming a relative timer from a time that is too low.

## Options
These were compared by reasoning, not by measurement.

| option | verdict |
| --- | --- |
| The leader's clock | One wrong clock fires every timer of its partitions. |
| The median of the replicas' clocks | Undefined when one of three is down and the other two disagree. |
| The intersection of a majority of intervals (Marzullo) | Gives no answer in that same case, and needs a configured tolerance. |
| A lower and an upper order statistic | Chosen. Disagreement widens the bounds, so timers run late instead of early. |

## How it works
A node pings each peer every 100 ms. The pong carries the peer's wall clock, read at some point of the round trip. That confines the offset between the peer's wall clock and the local monotonic clock to an interval, with no assumption of symmetric delay.

- Successive intervals are intersected, so a round trip that queued behind entries does not loosen the estimate. Intervals widen by 0.1% of their age to cover drift.
- An interval that is disjoint from the current one means a jump, and replaces it.
- An interval expires 500 ms after its last pong. For the upper bound it counts for 10 s, unless any clock jumps meanwhile.

With a majority of *m* replicas, `earliest` is the *m*-th highest lower end and `latest` the *m*-th lowest upper end. Any *m* clocks include a right one if a majority is right, so the true time lies between the two, up to that clock's own error. Timers are armed from `latest` and fired by `earliest`.

| three replicas | bounds |
| --- | --- |
| all agree | about one round trip wide |
| one is five minutes off | the same; the wrong clock is outvoted |
| one is five minutes off and another is down | five minutes wide; timers can be that late |
| two are down | none; nothing commits either |

Pings belong to the node pair and not to a group, so a new leader already has samples and receives bounds together with its election.

## A short stall made timers five minutes late
At first, both bounds used the 500 ms expiry. In `bin/chaos clock` on a busy machine, one clock was five minutes ahead and all nodes were up, but pongs were delayed for about a second. The upper bound became the wrong clock, and 265 timers that were set in that second kept a due time five minutes too late. A low lower bound delays timers only while it lasts, but a high upper bound is stored. So expired intervals now count for the upper bound.

## Witnesses
With one replica down, a jump of either other clock left the bounds as wide as the jump (K10). A node that misses a replica's sample now pings up to three further members, before any clock has jumped, and the order statistics of all recent clocks narrow the bounds. They never move them outside what the replicas allow, so wrong witnesses cannot outvote two replicas that agree. That closes K10 from four nodes on. The quorum of that vote always exceeds the number of replicas whose clocks may be wrong ([CLOCK-F2](bugs/CLOCK-F2-reachable-majority.md)).

**With two reachable clocks, no fix exists.** Take two executions. In one, B's clock jumps five minutes ahead. In the other, both machines are suspended for five minutes, which stops their monotonic clocks, and only B's wall clock is corrected. Every reading and message is the same, also if a pong carried B's monotonic time, and each has one wrong clock. A timer that is armed from A's clock is punctual in the first and five minutes early in the second. So it is armed from B's, and is late, never early. `status` names both nodes and the uncertainty.

| further option | verdict |
| --- | --- |
| Correct the timers once a third clock answers | Needs the uncertainty in each timer's row, and changes a due time that the handler has seen |
| Refuse input meanwhile | Stops a cluster that has a majority |
| The archive's `Date` header as a third clock | Not built. It has a resolution of 1 s, and a directory has none |

## Limits
Two clocks of three that are wrong in the same direction are believed. A sample outlives a correction of its clock by up to 500 ms, so "a majority is right" has to hold over that window. A clock that stops together with its node's monotonic clock, as in some suspended virtual machines, is believed by that node while the expired interval of a peer that is down agrees with it.
