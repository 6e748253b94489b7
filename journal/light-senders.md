# A light client behind a backlog

## Problem

In `timer-storm`, a new producer with 200 events/s had a p99 of 470 ms against 250, while other producers resent what they had held during the outage.

## Method

The figures are single runs on six cores of a busy machine, scaled to 600,000 timers and 15,000 events/s. The JIT compiler's work does not scale, so these nodes
are colder than those of the scenario. A patched node logged each of the new producer's batches: its wait in the partition's queue, and its commit.

The queue had most of the tail. [Credit](credit.md) aims at 100 ms, but a window is a rate times a response time, and both swing severalfold on a cold node.
One good sample raises the window, which stays until the queue is long. We saw 5,000 inputs, or 1.5 s, ahead of the new producer.

## Options

Cells are the p99 of the wait in the queue, in ms, in consecutive 3 s from the producer's first batch. A commit's p99 was 120 to 340 ms in all runs.

| option | 0 to 3 s | to 6 s | to 9 s | to 12 s | to 15 s |
| --- | --- | --- | --- | --- | --- |
| Order of arrival | 440 | 440 | 653 | 458 | 173 |
| A target of 25 ms | 959 | 1,028 | 685 | 286 | 522 |
| Light senders overtake between batches. Light means an eighth of the largest sender's time | 875 | 543 | 370 | 1,050 | 599 |
| The same, ignoring the outboxes' time | 1,075 | 1,253 | 769 | 643 | 324 |
| Light by the count of finished inputs, and a batch can be interrupted | 1,843 | 232 | 158 | 203 | 100 |
| **The same, counting inputs when they arrive**; this run also had eleven handovers | 725 | 1,392 | 359 | 233 | 71 |

The p90 of the same intervals fell from 242, 285, 251, 164 and 41 ms in the first row to 182, 109, 137, 55 and 46 in the last.
**The scenario's own p99 showed no gain at this scale**: 628 ms before, and 1,027 and 1,330 ms in the last two rows. It is set by the first seconds, in which a partition ran
under 100 inputs a second, so that the new producer was not a small part of them.

In `CreditTest`, with a warm partition that six producers saturate, a light producer's longest latency fell from over 100 ms to under 40.

- **A shorter target** shrinks the window only by the target's part of the response time, and the commit was the larger part.
- **Time is a poor measure of a light sender.** A request that finds the queue empty is charged its wait for the worker, about 30 ms here. Most of the new producer's requests were not taken for light.
- **A last run traced why** a request that waited over 200 ms had not been light: 36 had been charged too much time, and 30 had too many inputs. The time now counts for at most 5 ms
  per input, and the bound on inputs is twice as high. Neither change was measured by itself.
- **Overtaking between batches** left waits of up to 375 ms behind one batch of 1,000 inputs.

## Handovers during the storm

In three of seven runs, leaders that still replayed handed over to a node that had finished that one partition, but not its others. That node then led up to nine of the twelve, and returned them
under load, each with a gap of 100 to 240 ms and a cold start of the credit. Eight such handovers touch over 1% of the new producer's inputs. A leader that advances through its log after a start now hands
over only to the preferred leader, or to a node that has replayed all logs (`ReplayOrderTest`). The price is that this partition waits for its own leader's replay. Only an overloaded machine ran the storm afterwards, so the gain is not measured.

## What keeps the order

`credit.md` had rejected a queue per client, because a later input could fire a timer ahead of a queued ping. So a request overtakes only if no earlier one has an input for
any of its keys, which `QueuedArrivals` can tell from the index that timers use. It also stays behind the requests of its own connection. The watermark still counts from the oldest arrival.

| risk | bound |
| --- | --- |
| The oldest request starves | It takes a step between two passes over the light ones |
| 200 equal producers are all light, and each request pays for the index | None is light while such senders have over a quarter of the inputs |
| A healthy partition pays for the index | Nothing overtakes before the oldest request has waited 25 ms |
| Few but expensive inputs take the partition | A sender that has used about half of its time is not light |
| An interrupted batch forgets which keys refused its inputs | Such a batch is not interrupted |
