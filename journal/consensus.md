# Consensus: an own Raft core

## Problem
Every partition is a Raft group, and a node hosts dozens to hundreds of them. They must commit 150,000 records/s on 8 cores with a p99 of 25 ms, fail over in under a second, survive a lost disk, and run inside a deterministic simulator.

## Options
`experiments/raft-spike` ran three JVMs on 8 shared vCPUs and one disk, with fsync on, 500-byte records batched every millisecond and an empty state machine. Each configuration ran one to three times for 6 to 8 s on a machine with other work, so read the figures as rough. They are for 150,000 records/s.

| engine | groups | p50 / p99 ms | CPU µs per record | threads per JVM | peak records/s |
| --- | --- | --- | --- | --- | --- |
| Ratis 3.3.1 | 12 | 20 / 172 | 40 | 181 | 186k |
| | 64 | 158 / 1,065 | 44 | 586 | 177k |
| SOFAJRaft 1.4.1 | 12 | 8.3 / 52 | 42 | 267 | 318k |
| | 64 | 33 / 212 | 48 | 836 | 348k |
| SOFAJRaft on a shared WAL | 12 | 5.9 / 24 | 41 | 270 | 433k |
| | 64 | 30 / 125 | 43 | 863 | 402k |
| prototype: one WAL, one connection per peer | 12 | 1.7 / 5.7 | 16 | 32 | 770k |
| | 64 | 1.3 / 2.1 | 17 | 32 | 826k |

The prototype had no elections or recovery, so it is a lower bound. At 256 groups with 500 ms election timeouts both libraries failed. Giving SOFAJRaft a shared WAL improved its latency but hardly its CPU, because the cost is per entry and per group. In neither library did we find a guard against a wiped replica voting, and both use their own threads and a static clock. MicroRaft can be simulated, but sets heartbeats in whole seconds.

## Decision
Module `raft` is a state machine without I/O, threads or a clock. `ReplicationHost` runs all of a node's groups on one event loop. Choices within that:

- **A heartbeat is an empty append** that names the last entry sent. A separate heartbeat message would carry a commit index that the follower cannot verify, which is wrong for a follower whose disk was rolled back. All groups tick together, so their heartbeats share one frame per peer.
- **No linger.** A flush is queued behind the loop's pending tasks. It writes one frame per peer and starts one fsync, so batches grow with load.
- **Followers answer heartbeats at once and appends after fsync.** If heartbeats waited too, one slow fsync would end a lease. Disk progress is reported as a health value instead: a node is stalled after 1 s without it.
- **No snapshot state in the core.** The leader keeps probing at its log's base, and each rejection asks the host for a snapshot. A failed transfer needs no handling.
- **Timeouts count running time**, which omits this process's own pauses.
- **A slow fsync extends the election.** With a fixed 500 ms timeout, votes that take 600 ms to sync would never arrive in time.

## Measurements
One run of an uncommitted test program: three hosts in one JVM, Netty on loopback, the real WAL with fsync on one shared disk, 12 partitions, 500-byte entries, no state machine work. The machine had other load.

| entries/s, whole cluster | commit p50 / p99 ms | one node's loop, share of a core |
| --- | --- | --- |
| idle | | 1.7% |
| 20,000 | 0.9 / 3.3 | 36% |
| 60,000 | 1.2 / 6.0 | 40% |

Tripling the entries added 4 points, so the loop's cost is mostly per pass and not per entry; the load generator's 1 ms timer is part of it. A linger under load would cut it, and has not been tried. Stopping a node paused its partitions for 423 ms. Returning leadership to it later paused none for more than 103 ms.

## Verification
`RaftSimulationTest` passed 120,000 runs (30,000 seeds for each of four group shapes) after two fixes. Twelve bugs were then injected one at a time. 600 random runs caught seven. Scripted tests catch the other five: no stickiness after a restart, committing an earlier term's entry by counting replicas, counting a recovering replica, voting before fsync, and a learner that never campaigns. Two of those scripted tests were written only because the injected bug survived.

It also found two real [bugs](bugs.md). For the learner that blocked all elections, the usual rule, that a voter whose removal is uncommitted may campaign, was too narrow.

## Limits
Heartbeats share a connection with entries: on a link too slow to drain its write buffer within the election timeout, a follower can time out.
