# A starved node and a zone's rebuild on separate machines

## Question

On one machine, a [starved node](starved-nodes.md) shares its disk, its kernel and the loopback interface with its peers and the generator.
Does it also shed its partitions within 30 s on separate machines, beside a lost zone (J10)? And does that zone's rebuild keep timers within 5 s (J29)?

## Method

Six nodes of 4 cores in three zones, and one generator of 8, ran `fleet` with TLS and 600,000 keys. The machines were virtual, with tunnels between them and unequal processors.
Both nodes of one zone were killed. 20 s later, busy loops ran for 50 s beside one of the other four. The rebuild started two minutes after the kill. Each cell is one run, and each run verified every event.

| load, and fault | | `bbfde055` | `339a2767` |
| --- | --- | --- | --- |
| 50,000 events/s; 128 loops in one scheduling group, which leaves the node much of its CPU time | worst p99 of 10 s during the loops | not run | 75 ms |
| | the same during the rebuild | not run | 94 ms |
| | latest timer | not run | 0.6 s |
| 100,000 events/s; 32 loops in a group each, which left the node 0.1 cores | worst p99 of 10 s during the loops | 56 s | 60 s |
| | the same during the rebuild | 114 ms | 136 ms |
| | latest timer | 61 s | 60 s |

## Answers

- **Moderate starvation is handled.** The node gave away three partitions within 3 s, and took them back one at a time.
- **J10 remains for a node that barely runs.** With 0.1 cores, its event loop was over 500 ms late, so its one peer lost its leases. Those partitions had no leader for most of the fault,
  and the generator waited for them. A change of members needs the same majority, so no move can help; that is two failed nodes of three. The backlog ended 30 to 40 s after the fault.
- **The rebuild stayed far within the limit,** but neither load saturated the nodes, and both commits passed. That says nothing about J29's million events a second.

Our first run was meant to be the hard one. Linux schedules the processes of one session as a group, so 128 loops counted as one competitor.
