# Draining a backlog of calls

The pacer that this entry describes was replaced by [one budget per node](work-classes.md).

## Problem

In `service-outage`, 100,000 keys wait for a service while other keys must keep a p99 of 100 ms.
When the service answered again, the nodes sent it 35,000 calls/s. Each result ran two invocations,
CPU use rose from 8 to 14 of 16 cores, and live inputs waited up to 586 ms. Shares within a partition
do not help, because the contention is for the machine's cores.

All figures are from an AMD EPYC (family 26) virtual machine, which the nodes share with the load,
the mock services and the recorder.

## Options

| option | verdict |
| --- | --- |
| A fixed drain rate | Too slow for a large node, and too fast for a busy one |
| A slower reopening of the circuit | Reaches saturation all the same, only later |
| A lower concurrency limit while commits are slow | Throttles a slow service that costs no CPU, and lets a backlog grow under a steady load of calls |
| **A drain rate that follows the commit latency, on top of the rate of new calls** | Chosen |

A call is paced once it has waited for a second, or has spilled to its stored queue. Each 30 ms in
which over 5% of the node's commits took over 20 ms cuts the drain rate to 60%; any other raises it
by 4%. The floor is 1,000 calls/s per node and service, so a cluster with slow links still drains.

| `service-outage`, seed 701 | calls/s | drain | slowest live input of a second |
| --- | ---: | ---: | ---: |
| unpaced, 16 cores | 27,000 to 35,000 | 5 s | 179 to 586 ms |
| paced, 8 cores | 4,600 to 13,000 | 22 s | 74 to 261 ms |

In a later run, the drain's first half second, before the rate had fallen, still stalled partitions
for up to 221 ms. An open circuit therefore resets the rate to the floor.

The cost is the longer drain on a busy node, and new calls to that service wait behind it.

## What remains

With batched proposals and the recorder's packed history, `service-outage` on 8 cores passed one of
three new seeds ([results](../docs/testing.md#results)). The slowest live input of a second reached
225 to 309 ms in the two failed runs, in the second in which each node opens 1,024 connections to the hanging service, and
again 10 s later, when those attempts time out together. The mock services share one server, so that
may delay the live load's calls. We have not traced it, nor tried to open connections gradually.
