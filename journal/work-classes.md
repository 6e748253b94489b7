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
| Which partitions divide it | Those that have worked on a backlog in the last period | All leaders. One resumed key among 80 leaders got 1.7% of the time, and drained at 30 to 60 inputs/s |
| Old calls | The budget divided by the cost of a call | No limit: in the prototype, 32,000 calls/s used the event loop and the HTTP threads, which no weight covers, and `service-outage` had a live p99 of 196 ms |

## Many partitions

With 240 partitions, idle timers were 3.9 s late and first attempts waited up to 6.2 s. We had suspected the checkpoints. A trace with handlers of 1 ms showed no full rows,
but every commit, answer to a query and loaded page waiting for a round of each other saturated partition, and a timer or call needs about four of those.

| option | verdict |
| --- | --- |
| A lead of 100 ms in the threads' queue for a partition that has obligations left | Built first, and removed. Most obligations arrive in the mailbox while the partition already waits |
| Shorter rounds | Not built. A round cannot be shorter than a handler, and smaller entries cost capacity |
| Strict priority for obligations | Not built. A burst in all partitions would stop all input |
| **As many permits for admission as there are threads** | Chosen. A partition without one leaves the threads' queue until its mailbox or its permit wakes it. Between obligations, its input keeps its weight |

`bin/bench overload --partitions 120 --handler-micros 1000 --duration 25 --max-backlog 8`, with three nodes on three cores of a busy machine. These are single runs,
at load averages of 30 to 240, so only the wait for a thread is beyond the noise:

| | mean wait for a thread, ms | latest idle timer, s | longest wait of a call, s | longest latency of a light client, s | goodput, % |
| --- | --- | --- | --- | --- | --- |
| Shares | not traced | 1.5 | 1.5 | 3.9 | 111 |
| Work classes, with the lead | 74 to 200 | 1.6 | 1.1 | 6.6 | 96 |
| Work classes, with permits | 7 to 13 | 0.8 | 0.6 | 3.9 | 104 |

**The light client still waits.** Its input queues behind the others' windows. A window starts at 64 inputs per partition, and shrinks only once that
partition has a queue. Six clients on 240 partitions can thus send 92,000 inputs at once, which is 15 s of work at 6,300 events/s, close to the 18.5 s
that we measured. The untried fix is one initial window per client and node.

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
