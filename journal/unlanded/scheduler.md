# The scheduler

The code that this entry describes is not on main. [Credit](../credit.md) has since solved the fairness among producers, and taken the rule that an event owes two runs.

## Problem

On three busy machines, the cluster admitted 150,000 pings a second while timers were up to 70 s late. Eight
fixed shares counted steps, whatever a step cost. Two pacers and a resend detector had
[one scenario's numbers](../timer-storm.md) as constants. The simulator found a further cause: no timer fired
before the oldest queued input of *any* key had been admitted, which took up to 8 s.

## Which work goes first

Two requirements conflict. Under overload, timers must precede input. In a burst of a million timers, input must
precede timers.

| option | verdict, by reasoning |
| --- | --- |
| Strict priority for obligations | A burst stops all input for seconds |
| Earliest deadline first | The same, once the burst is older than its allowance |
| Fixed shares of time | Right for both, until each input causes more than the obligations' share. They then fall behind for good |
| Move timers that are late into the backlog | They could miss their 5 s on a healthy cluster |
| **Shares of time, with weights that follow the delays** | Chosen |

Input that keeps up has four times the weight of obligations. Once its queue has stood for 100 ms, that is
reversed. Each second by which a timer is late doubles the obligations' weight, so they reach any share that they need
before the 5 s. The only time constants are the latency goal of 100 ms and that promise.

A step's cost is its time plus its bytes. With time alone, large records would take the log from small ones.

Weights cannot drain a hot key's inbox, because admitting an event is cheaper than running it. An event that
joins a runnable key's inbox therefore owes that key two runs.

## Fairness among producers

Serving sessions in turn breaks a promise: a later input of a key could fire a timer that an earlier, still queued
input would have cancelled. So a request overtakes only those with which it shares no key. The index by key that
this needs is built only while a queue is standing. The same index lets a timer wait for its own
key's inputs alone. Sessions that share a hot key stay in order of arrival, and the
[client's window](node-batching.md) keeps that queue short.

## Links and disks

The log is one queue for all classes, so it has to be short. Up to 16 MiB per partition could wait there. We
tested each window on a model of partitions that share one link (`CommitWindowTest`):

| how the window tells a queue from a slower path | median commit, 4 to 40 partitions on a short path |
| --- | --- |
| Shrink, and undo that if commits do not get faster | 154 to 222 ms. A partition's own decrease hardly shows in a shared queue, so each raised its base above the others' |
| **All partitions drain at the same time, every 2 s, on the majority's clock** | under 65 ms |

A probe happens only while there is a queue. It cost 7% of the throughput on a path of 80 ms. At first the empty
queue after a probe doubled the window, which gave a p99 of 109 ms.

## Many partitions

With 80 busy leaders on three threads, rounds of 2 ms make each wait 53 ms. `NodeScheduler` shortens the time
slice until partitions wait about 6 ms for a thread, down to an eighth.

## A wrong first choice

At first every inbox was an obligation, and messages overtook all events. A key in a message loop then took most of a
write-bound partition: in the short `poison` scenario, the other keys' p99 rose from 0.5 to 12 s. A long inbox is now
backlog, and a node's messages take turns with the clients.

## Backlog on a busy machine

Weights act within a partition. In `timer-storm`, partitions without input spent all their time on overdue timers, and took
the cores from everything else. `NodeScheduler` now lowers every backlog's share of the time while more than about one turn
in eight waits for a core or finds queued input. Seed 15101, single runs beside other work:

| | cores; load average | drain, s | live p99 after the resend, ms | p99 without a backlog, ms | live p99, ms |
| --- | --- | --- | --- | --- | --- |
| Weights alone | 14; 110 | 17.9 | 107 | **986** | **5,911** |
| With the node's share | 16; 50 | **21.6** | 54 | **426** | **4,151** |

**The scenario fails.** Its live p99 counts from the first firing, which is now the end of the grace period. The
resend took 9 to 12 s, of which the first three had under 70,000 inputs/s on cold JVMs. The deferral had hidden that
time. No weight can fix it: the nodes have to be fast within 4 s of their start.

We had also deleted the calls' pacer, expecting the weights to protect live input. `service-outage` then failed with a live p99
of 196 ms: up to 32,000 calls/s used the event loop and the HTTP threads, which no weight covers. `OutageBacklog` now turns the
node's share into a rate. Unlike the pacer, it never limits calls from after the outage, so it cannot make a backlog grow for good.
