# Work classes

## Problem

Eleven shares counted steps, whatever a step cost, and switched to time once timers were a second late. A resend detector, a storm
deferral and two pacers had [one scenario's numbers](timer-storm.md) as constants: 32,000 timers, 170,000 firings, 8 s and 10 s. The deferral
only moved the resend out of the interval that the scenario measures.

## Within a partition

Two requirements conflict. Under overload, timers must precede input. In a burst of a million timers, input must precede timers.

| option | verdict, by reasoning |
| --- | --- |
| Strict priority for obligations | A burst stops all input for seconds |
| Earliest deadline first | The same, once the burst is older than its allowance |
| Fixed shares of time | Right for both, until each input causes more than the obligations' share. They then fall behind for good |
| Move timers that are late into the backlog | They could miss their 5 s on a healthy cluster |
| **Shares of time, with a weight that follows the timers' lateness** | Chosen |

An earlier prototype gave input four times the obligations' weight until its queue had stood for 100 ms. Equal weights need no such switch,
because the class with the largest deficit goes first, so one that needs under half of the time never waits for more than a turn.

A step's cost is its time plus its bytes. With time alone, large records would take the log from small ones. The exchange rate is that of a round's
two bounds, 2 ms and 512 KiB. Weights cannot drain a hot key's inbox, so the [owed runs](credit.md#inboxes-must-shrink-by-themselves) stay, as part of admission.

## Between partitions

Weights act within a partition. In the prototype, partitions without input spent all their time on overdue timers, and took the cores
from everything else. `timer-storm`, seed 15101, single runs beside other work:

| | cores; load average | drain, s | live p99 after the resend, ms | p99 without a backlog, ms | live p99, ms |
| --- | --- | --- | --- | --- | --- |
| Weights alone | 14; 110 | 17.9 | 107 | 986 | 5,911 |
| With a budget per node | 16; 50 | 21.6 | 54 | 426 | 4,151 |

The live p99 counts from the first firing, so it includes the resend, which took 9 to 12 s on cold JVMs. No weight can fix that.

| question | choice | rejected |
| --- | --- | --- |
| The budget's signal | Commits that take 20 ms longer than the node's fastest recent one | [Commits over 20 ms](backlog-pacing.md), which keep a cluster with slow links at the floor for good. The wait for a thread, which misses a busy event loop or log |
| How partitions divide it | Each may use the same fraction of its time | One token bucket. The partitions wake in order of their ids, so a storm in the first would starve a short inbox in the last |
| Old calls | The budget divided by the cost of a call | No limit: in the prototype, 32,000 calls/s used the event loop and the HTTP threads, which no weight covers, and `service-outage` had a live p99 of 196 ms |
| Obligations of one partition against input of another | A lead of 100 ms in the threads' queue | Strict priority, with which a burst in a few partitions stops all others |

## Wrong guesses

- **Every inbox is an obligation.** In the prototype, a key in a message loop then took most of a write-bound partition, and the other keys' p99 in `poison` rose from 0.5 to 12 s.
- **Recording a detached run's result is an obligation.** If detached runs are the scarce resource, the obligations pay for freeing each one, and input
  then has the larger deficit and takes it. A key whose call had ended waited for seconds (`BufferedInputTest`). Recording results before any class
  made input wait behind a burst of them instead. They are now part of admission.
- **The order of the classes cannot change a watermark.** A timer ahead of an inbox item now fires before other keys' queued input is admitted, and
  that input lowered its watermark. The firing now asks the queue about its own key only.

## Built in the prototype, and not on main

### Links and disks

The log is one queue for all classes, so it has to be short. Up to 16 MiB per partition could wait there. We
tested each window on a model of partitions that share one link (`CommitWindowTest`):

| how the window tells a queue from a slower path | median commit, 4 to 40 partitions on a short path |
| --- | --- |
| Shrink, and undo that if commits do not get faster | 154 to 222 ms. A partition's own decrease hardly shows in a shared queue, so each raised its base above the others' |
| **All partitions drain at the same time, every 2 s, on the majority's clock** | under 65 ms |

A probe happens only while there is a queue. It cost 7% of the throughput on a path of 80 ms. At first the empty
queue after a probe doubled the window, which gave a p99 of 109 ms.

### Many partitions

With 80 busy leaders on three threads, rounds of 2 ms make each wait 53 ms. `NodeScheduler` shortens the time
slice until partitions wait about 6 ms for a thread, down to an eighth.
