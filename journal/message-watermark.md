# Messages between keys in the input watermark

## Problem

The [watermark](input-watermark.md) covered clients only. A message in an outbox lost to its receiver's timer, and the firing claimed complete inputs
([RECORD2-F1](bugs/RECORD2-F1-J7-messages-in-outboxes.md)). Any partition can send to any other, so evidence per outbox grows with the square of the partitions.
The constraints were one report per pair of nodes, at most 1 s of delay, and no effect on an application without messages.

## Decisions

The rejected options were rejected by reasoning. None was built.

| question | choice | rejected |
| --- | --- | --- |
| A message's submit time | Its commit, as its leader sees it. The batch carries it in the unused `submitNanos` | Its arrival: a late message then fires the very timer that waited for it. The invocation's time: a call pins that minutes before the message exists |
| Where those times are kept | In the leader's memory, up to 256 ranges per outbox. A planned [change of leader](#a-change-of-leader) stores them | In the outbox's rows: a new format, for times that matter for 1 s |
| Push or pull | Each node sends all others one frame when its times have advanced, at most every 20 ms or 3 ms per node, up to 0.4 s | Queries, as for clients. With millions of timers some are always due, so they would double the frames |
| What a report holds | A time for each partition that the node leads, and for each target with undelivered messages the oldest of them | One time per node: a blocked target would make every partition's firings incomplete, and a receiver could not tell which partitions nobody reports |
| How a stale leader is kept out | Its time is that of its last heartbeat that a majority has confirmed | The current time under the lease. A successor may commit while the lease of a leader that it takes for dead still runs. The choice costs up to 50 ms |
| Who reads the outboxes | The event loop, from a map that the worker updates | A round of each partition per report |
| Splits | A parent's report names its last child, which counts from then on | The placement alone, which learns of a cutover later than the child sends |
| How long timers wait | While the watermark is under 0.9 s behind | 1 s for every timer, for as long as one partition is down |
| A partition that stays down | It keeps all firings incomplete | Forgetting it after a minute, like a client. Its messages are committed, and will arrive |
| How a cluster knows that it has messages | A node with an outbox reports, a node that gets a report reports too, and each partition stores a flag | See below |

## The first message

Nothing declares that an application sends messages. A leader that is cut off cannot tell a sender's first message from an application without any. One of three things has to give:

- Reports always run. Then one partition's outage makes all firings of every application incomplete.
- The first message's invocation waits until its receiver has registered the sender. Then a key blocks on another partition's fault.
- The first messages are omitted until the news arrives. We chose this. The news spreads over every link, so one cut link does not stop it, and it happens once in a cluster's life.

Searching the application's classes for calls of `send` would be detection that reflection defeats.

## A hub's firings

Messages from several partitions reach a key a few milliseconds out of the order of their commits. With exact times, a message from just after the due time fires the timer ahead of one from
just before it, which would make many firings of a busy hub incomplete. A message therefore orders by its commit time, but lowers a watermark only if it took over 50 ms to arrive.
That is the error that the watermark already had for clients.

## A change of leader

At first an inherited message had no time. It counted as old as the receiver's watermark, but was ordered by its arrival, so it fired the timer that had waited for it
([RECORD5-F2](bugs/RECORD5-F2-inherited-messages.md)). Only the last two options were built.

| option | verdict |
| --- | --- |
| A message without a time runs ahead of any timer | Rejected: a message from after the due time would cancel the timer |
| The time in the header of the message's log entry | Rejected: it is a lower bound, and a slow commit can pass the due time by any amount. A block would also have to store it |
| Each entry stores the commit times that its leader has seen | Rejected: every message would pay, and a leader can still fail before the next entry |
| **A leader's last entry stores the ranges of its undelivered messages** | Chosen for handovers, splits and deployments. The successor deletes the rows |
| **Any other inherited message is ordered by its successor's start** | Chosen. The batch carries this upper bound negated, and the receiver's lower bound stays its watermark |

A leader that hands over releases no effect after its last entry. For the messages that were uncommitted then, the successor's start is therefore the commit as a leader sees it.
It is still sent as a bound, because the successor cannot rule out another leader in between, which may have confirmed them and failed.

After a failover, a timer that was due between the commit and the successor's start still fires first, with incomplete inputs. Only the failed leader knew on which side of the due time the commit was.

## Costs

Three nodes with three partitions ran on five cores of a busy machine, with C1 only. Each phase had 150 timers and then 15 s without input. Each version ran once, and no firing was incomplete.
`fleet` and larger clusters were not measured.

| reports | median lateness | maximum | idle CPU time per node |
| --- | --- | --- | --- |
| None, before the first message (both runs) | 7 ms | 47 and 15 ms | 50 and 49 ms/s |
| Every 50 ms | 77 ms | 116 ms | 54 ms/s |
| **When the times have advanced, at most every 20 ms** | 52 ms | 101 ms | 57 ms/s |

A fixed interval added its phase to the age of the last heartbeat. By calculation, a node of a cluster of 60 sends and receives about 330 reports per second.
In `CostBudgetTest`'s workload of messages, the commit that made the reports more frequent added 2% of fsyncs and 1% of peer bytes. Checkpoints went from 152 to 162, which may be a shift of their phases.

The full `timers` chaos scenario sends messages, and requires a firing's receipt within 100 ms at p99. It was not run, and probably misses that now.

Under an overload that delays a partition's messages by over 0.9 s, all its firings are incomplete, and its idle keys stay. A key whose timer is fired by a later input waits for the reports too.

## Wrong guess

**A message that has arrived may hold its timer like any queued input.** Seeds [27011779 and 5083](bugs/SEED-F1-late-timers.md) had timers 5.6 and 10 s late behind such a message.
It now holds the timer no longer than it would in its outbox.
