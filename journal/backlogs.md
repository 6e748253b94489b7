# Backlogs that outlasted a scenario

## Problem

On an 8-core machine that the nodes shared with the load and the recorder, `disk` (seed 701) and
`random` (701, 702) still had a backlog 90 s after a fault. If the cost of an event grew with the
backlog, a long outage could be permanent. We looked for such a cost.

The figures below are from 8 cores of an AMD EPYC (family 26) virtual machine, which is faster than
the first one, at 50,000 events/s.

## `disk`

It passed twice: on 8 cores of its own, and on 8 that builds competed for. In the second run the
scenario got about 5.5 cores, and the backlog of one 25 s outage took 90 s to clear, which matches
the first machine.

| cores | backlog | inputs acknowledged per second |
| --- | --- | --- |
| 8 | 15 s, the first three seconds after the election | 62,000 to 160,000 |
| 8 | 13 s to 4 s | 90,000 to 157,000 |
| about 5.5 | 34 s to 30 s | 3,000 to 98,000 |
| about 5.5 | 30 s to 10 s | 50,000 to 146,000 |

On 8 cores the rate does not depend on the backlog, and the cores are busy throughout. The slow start
of the other run coincides with cold JVMs and with the builds, which we did not separate. In a node's
profile during a catch-up, the JIT compiler has 38% of the samples, because the scenario has just
restarted every node. No method of ours has over 4% by itself, and no scan appears. The recorder takes
another 1.5 to 2.5 cores.

A backlog of `b` seconds clears in `b / (capacity / load - 1)` seconds. With a capacity of 2.3 times
the load, 15 s take 12 s. At 1.25 times, 25 s take 100 s. We found no liveness bug; the scenario needs
a machine on which cold JVMs reach about 1.5 times its rate.

## `random`

This was an error in the scenario. It waited for the live load to catch up *before* it stopped the
added load, whose handlers compute 10,000 hash rounds each. All cores were busy, and that hash had
33% and 34% of a node's samples in two profiles 30 s apart. The load now ends with its fault, after
an [independent review](bugs.md). The backlog of seed 701 then cleared in 5 s.
