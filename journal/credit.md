# Overload: the collapse, and credit

## Problem

After 30 s at 2.5 times its capacity of 269,000 events/s, one partition processed 19,000 of the 134,000 offered, a minute later.
Its inboxes held 255 MiB, and timers were 50 s late. There was no fault.

## Cause of the collapse

1. Under overload, some timer always waited for a buffered input. That enabled the *spill share*: 4,096 admissions per turn, against 128
   runs of waiting inputs. It applied also when fast handlers had turned the spill itself off.
2. An input joins its key's inbox whenever that is not empty. A key that had one item, for example behind a due timer, now gained items
   faster than it lost them, and more keys followed.
3. An input that passes through an inbox writes and deletes an item, an index row and an outcome row, and needs a second answer. That lowered
   the capacity below the offered load, so the producers kept lagging, which is step 1.

The simulator had no CPU time, so it could not show step 3. `SimulatedWorkerScheduler.Costs` now charges a worker per run and per logged byte.
`OverloadTest` offers 2.5 times the capacity for 10 s, and then half. Cells are the percent of the capacity during the overload, and afterwards:

| | uniform | hot key | calls | messages |
| --- | --- | --- | --- | --- |
| `57d229ee`* | 36, 44 | 26, 27 | 42, 46 | 37, 48 |
| Without the spill, and with owed runs | 88, 79 | 92, 85 | 79, 75 | 100, 66 |
| And with credit | 96, 91 | 102, 98 | 95, 91 | 93, 92 |

\* Against a capacity that was measured before the timers had their steady rate, and is about 11% higher.

Without credit, messages waited behind seconds of queued input, so the outbox took the backlog.

## Inboxes must shrink by themselves

Deleting the spill is not enough. While timers are late, turns are measured in time, and appending to an inbox is far cheaper than running
a handler. In `inboxOfARunnableKeyShrinksWhileTimersAreLate`, an inbox of 1,000 grew to 20,523.

| option | verdict |
| --- | --- |
| Run the key's inbox before admitting its next input | Not built. It triples the cost of those inputs in the one queue, so after a service outage, unaffected keys wait |
| Strict priority for inboxes | Not built. One resumed key would stop all input |
| **An input that joins a runnable key's inbox owes two runs, and admission pauses at 128 owed** | Chosen. The inboxes of runnable keys lose an item per input, whatever the turns are. A backlog of n items sends at most n further inputs through inboxes |

A key that is paused, in a call or in a slow run owes nothing: its inbox is what keeps it from delaying others.

## Credit

A producer had up to 2 MiB in flight, which is 8 s of work for handlers of 1 ms, and everybody waited behind it. Beyond
`limits.queued-input`, batches were refused and sent again.

| option | verdict |
| --- | --- |
| A queue per client, served in turn | Not built. A later input could fire a timer ahead of a queued ping, and refusals would stay |
| A window that the client derives from the delay alone | Built [earlier](unlanded/node-batching.md). A second client had 31% of the first one's window after 3,000 groups |
| A fixed amount of work, divided by the number of senders | Not built. It ignores the round trip, and one heavy sender beside 200 light ones gets a 200th |
| **The leader grants a rate, and the client multiplies it by its round trip plus the target delay** | Chosen |

The rate is a share of the partition's time, divided by the sender's own cost per input. The share is what the largest sender used in the last
period, plus the idle time. That needs no count of backlogged senders: equal windows give equal use, and the uses sum to 1, so the share is
max-min fair after a few periods. Time is measured at the head of the queue, so it includes timers, other partitions, checkpoints and a congested log.

- **The target delay is 100 ms**, the latency goal, or the time of half of `limits.queued-input` if that is less.
- **A window shrinks only while the delay exceeds the target.** Small batches on an idle partition understate its capacity.
- **The first window is 64 inputs**, also after a change of leader. A new client's first large burst takes one more round trip.
- **Single events have no window.** One that the gateway held back would need a timeout and memory there, so the leader refuses it if it would wait
  longer than the retry delay of 1 s. Producers may queue as much work as a gateway does; otherwise they would get a tenth of its rate.
- **Messages have no window**, so they displace client input instead of filling the outboxes.

**A wrong first choice.** The window was always two batches. With a round trip of 600 ms, one batch filled a whole period, and that producer got
449 events/s against 210 for the others. Alone, at 300 ms, it reached 80% of the capacity. A batch now holds at most half of the target
delay, in up to 16 batches: 343 against 301, and over 95%.

`CreditTest`, with handlers of 1 ms and a capacity of 959 events/s:

| backlogged producers | round trip of one, ms | events/s of each | in all | longest latency of a light producer, ms |
| --- | --- | --- | --- | --- |
| 1 | 0 | 950 | 950 | 104 |
| 6 | 0 | 157 to 160 | 950 | 107 |
| 60 | 0 | 14 to 17 | 949 | 251 |
| 6 | 100 | 158 to 159 | 948 | 121 |
| 3 | 600 | 301 to 343 | 948 | 164 |

**A wrong guess.** Seed 88 of the simulator had a timer 8 s late. We blamed lookups of one key per round trip, and a larger lookup made the seed
pass, by changing its history. Seed 1002 then showed the cause: the timer waited for a buffered input of its key, as it must, and `TimersTimely` did not allow for that.

## On real processes

[The earlier figures](earlier-figures.md#overload) have the matrix, at `a7012148`. The headline case ran alternately with the release, for 60 s of overload each:
Java clients, trivial handlers, 12 partitions. Each list is in the order of the runs.

| | `57d229ee` | `a7012148` | required |
| --- | --- | --- | --- |
| Seconds that the virtual CPUs waited for the host | 669, 174, 23 | 295, 11, 0 | |
| Capacity, thousands of events/s | 946, 931, 1,047 | 1,081, 1,280, 1,391 | |
| Goodput, % | 36, 56, 56 | **78, 89**, 108 | 90 |
| Failed pings | 192, 150, 206, of about 1,230 | 0, 0, 0, of about 650 | 0 |
| Latest idle timer, s | 2.3, 1.2, 2.7 | 1.1, 1.0, 1.4 | 2 |
| Longest wait of a call, s | 0.4, 0.4, 0.4 | 0.5, 0.5, 0.4 | 1 |
| Drain, % | 17, 29, 24 | **71, 84**, 102 | 90 |
| Capacity afterwards, % | 8, 10, 8 | 93, 95, 115 | |
| Largest backlog in the partitions | 424 to 895 MiB | 26 to 34 KiB | |

The release already begins to collapse while its capacity is measured, so the capacities are not comparable.

**Mistakes in the benchmark.** Its first capacity had 0.1 or 0.4 s of work pending, by the latest rate. With 240 partitions that shrank to 62,000 events/s, and the goodput was
250%. A heap of 2 to 5 GiB stopped the generator for seconds, so its clients were silent and up to half of the pings failed.

**Still missed.**

- **Goodput and drain with trivial handlers on Java clients** miss in two of three runs. The first 5 to 10 s, in which the buffers fill, were the slowest of the second and third run. We did not
  profile whether the clients' garbage collection or the lookups of due keys cost more.
- **240 partitions.** In one run, 28% of the batches took over 1 s from arrival to commit, with fsyncs of 1 ms on average. We suspect the partitions' wait for a thread, which credit cannot shorten.
  The shorter time slices of the [scheduler](work-classes.md) are meant for that.
- **A light client waited 18.5 s** with handlers of 1 ms on 240 partitions, and a call 6.2 s. We did not trace that run. In the simulator, a change of leader beside 30 backlogged
  producers delayed a light one by 2.8 s. That change raises a small window to 64 inputs, but keeping the smaller window gave 3.8 s, so we undid it.
  The next suspect is a new leader's share, which starts at 1.
