# Threads

The code that this entry describes is not on main.

## Problem

An event crossed threads six times on its leader, and one event loop has all sockets and Raft groups. On `fleet` at
150,000 events/s, an event cost about 41 µs, against 18 at saturation. A profile put a quarter of that in wake-ups and
small system calls.

All figures are from a 32-vCPU EPYC (family 25) whose other cores were busy, so small differences mean nothing.

## Run-to-completion shards

A real shard owns its sockets, log and Raft groups. One shard per node on one core per node shows what that gains
(`experiments/shards`). Both designs ran `skewed` at the same time on three cores each, and swapped cores between runs:

| design | saturation, thousand events/s | µs per event, without the JIT compiler | call-free p99 at 50,000/s, ms |
| --- | --- | --- | --- |
| Event loop and three workers | 114, 109, 160 | 19.0, 21.7, 14.5 | 46, 44 |
| One shard | 196, 176, 216 | 13.0, 15.5, 12.5 | 29, 39 |

We had expected about 5%. Much of the gap is the compiler, which competes with the workers for the core and had not
finished after a minute. On eight cores, the loop and workers take 11.9 µs, less than the shard does here.

**We kept the loop and the workers**, although the shard wins on one core:

- A blocked handler must delay no heartbeat. That needs another thread to take over the loop, and Netty binds a loop to its
  thread for good (`ManualIoEventLoop.setOwningThread` works once).
- Several shards need a log each, which multiplies the fsyncs and changes the format. We did not build that.
- The one loop is not the limit yet: it used a quarter of a core per node at 636,000 events/s.

### A loop without a thread

The first objection can be met. In `shared-loop.patch`, the event loop has no thread of its own: whichever worker is between
two rounds runs it, and then the partition that it woke. Any worker can take over, so a blocked handler delays nothing.
We compared it on `fleet` with 300,000 keys. In the first two rows one node of three ran it, so that both met the same noise.

| set-up | loop and workers | shared loop |
| --- | --- | --- |
| Two cores of its own per node, 100,000 events/s: cores of the loop and workers | 0.81, 0.78 | 0.81 |
| Six shared cores, saturated at 304,000 events/s: the same | 1.40, 1.43 | 1.43 |
| Eight shared cores, 150,000 events/s: µs per event; call-free p50 and p99, ms | 37.3; 4.5, 16.4 | 35.3; 5.0, 15.1 |

So the hand-offs are not the cost, and the shard's gain on one core did not carry over to two. A round still wakes another thread whenever a second
partition has work. **The loop keeps its thread**: the patch needs reflection on Netty, and lets a round delay heartbeats by its time slice.

At saturation the loop takes 0.35 µs per event and node on `skewed`, and 0.55 on `fleet`, without TLS. One core would
therefore limit three nodes near 1.8 million events/s of `fleet`.

## Fewer hand-offs

| change | result |
| --- | --- |
| A commit's acknowledgements and calls leave from the event loop | Two hand-offs fewer. Not measured alone |
| Followers wake every 25 ms, not at each commit | No gain shown on 12 partitions: 40.3 µs against 40.5 and 41.1 |
| Read cold rows on the worker | 38.4 to 40.8 µs, in four windows that also varied the batching. Not adopted, because a read from the disk would stop the partition |
| The same, with at most two workers awake | 36.5 µs, at the same p99. Not adopted: it suits only nodes that share their cores |
| The same, and wake a worker only for a task that has waited 0.5 ms | 37.8 µs |

Workers now do read cold rows, while the page cache answers.

A window lasted 10 s. Below saturation the batches shrink until the CPU is about 80% busy, so a saving
shows in the median more than in the cost.

## Garbage collection

Pauses took 1.1% of the time at 150,000 events/s, and so set the p99. At saturation they took a tenth, because the row
caches keep the old generation above G1's adaptive threshold, and a marking cycle followed each young collection.
Single runs, with 2 million keys:

| collector | call-free p99 at 150,000/s, ms | µs at saturation |
| --- | --- | --- |
| **G1, marking from 70% of the heap** | 21 | 18.9, with pauses of 2.5% |
| ZGC | 21 | 21.5 |
| Generational Shenandoah | 20 | 21.3 |

We had guessed that a concurrent collector would reach 15 ms. Its threads take the same cores instead.

Two thirds of what survived a young collection was the log's cache of 32 MiB. Each node of one cluster ran another variant,
at 150,000 events/s:

| variant | median pause, ms |
| --- | --- |
| Cache of 32 MiB | 10.6 |
| 4 MiB | 7.3, 7.6 |
| 4 MiB, and two or three collector threads instead of eight | 8.9, 9.0 |
| 4 MiB, and no survivor space | 8.2 |

At saturation, 4 MiB made the nodes read 129 bytes per event back from the disk. **The cache now shrinks to 2 MiB, and returns to its full size
at a miss.** The call-free p99 of whole runs then was 16 to 18 ms, with up to a million keys.

## One hot key

A decoder thread and compression on the event loop had served only `hub` at 150,000 events/s. Both went with the
[restructuring](engine-structure.md).
