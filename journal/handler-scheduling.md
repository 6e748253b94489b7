# Scheduling handlers

## Problem

The goal of 500,000 events/s on 8 cores leaves 15 µs of CPU per event, replication included, so
starting a handler must cost next to nothing. Yet a handler is user code. It may block, compute for
long or loop forever, and must then delay neither heartbeats nor the other keys of its partition.

## Options

All figures come from throwaway harnesses around the production classes, on a shared 32-core AMD
EPYC VM with JDK 25. Other work kept its load average between 30 and 70, which inflates every
figure that includes a wake-up.

| how a run starts | cost per empty run | isolation |
| --- | --- | --- |
| On the node's event loop | not built | none: a slow handler stops heartbeats |
| Handed to a pool thread, waiting for the result | 80 to 105 µs round trip | complete |
| A virtual thread each, waiting for the result | 82 to 98 µs round trip | a spinning handler keeps its carrier |
| Inline on a worker, reading the clock before and after | two reads of 35 ns | finds a slow run only after it ends |
| **Inline on a worker, sampled by a watchdog** | 12 to 15 ns, with the harness's `poll` and `complete` | after about 10 ms |

The runs of one key are serial, so a hot key cannot hide a hand-off by pipelining. We chose the
last option. A run costs one ordered store of a sequence number and one compare-and-set, which
settles the race between "finished" and "found slow".

## Design

- **Workers.** One platform thread per core takes partitions from a shared queue. At most one thread
  is being woken at a time, and it wakes the next only if partitions still wait. Nothing spins: an
  idle scheduler used 0 ns of CPU in 3 s, watchdog included.
- **Watchdog.** While handlers run, it samples every 4 ms. A run that it sees three times is slow.
  A new thread then detaches the run and takes over the partition. The key behind a stuck handler
  started after a median of 9.6 ms when that handler blocked (worst of 100: 35.5 ms), and 9.4 ms
  when it spun (worst: 13.9 ms).
- **Prediction.** A key's second slow run isolates the key, and the fifth of keys that are not yet
  isolated isolates their type. Isolated runs are detached before they start, and so delay nobody.
- **Two isolated pools.** Up to 1,024 blocking runs execute at once. CPU-bound ones get half the
  cores, because a thousand runnable threads would starve the event loop. A run that has used 50 ms
  of CPU gives up its slot, so endless loops cannot block that pool.

## Not mistaking a busy machine for a slow handler

Detaching is always correct, but it makes the input durable and sends the key's later inputs
through the inbox. False positives therefore add load exactly when the machine has none to spare.

We ran 2,400,000 runs of a few microseconds each on 8 workers pinned to 2 cores, three times:

| rule | runs detached |
| --- | --- |
| Elapsed ticks alone | 54,432, 47,621 and 86,749 |
| **Elapsed ticks, and the thread has used 3 ms of CPU, is not runnable or is in native code** | 0, 0 and 0 |

A thread that only waits for a core is left alone for up to 50 ticks, since its replacement would
wait too. The watchdog counts ticks and reads no clock, so a garbage collection, which pauses it as
well, counts as one tick.

Class loading and JIT warm-up do make runs slow, so a prediction must not stick. Each fast isolated
run lowers the score that caused the isolation. A key runs inline again after at most 8 of them,
and a key type after at most 512. One slow run offsets 128 fast ones of its type, which is about
the ratio of a 10 ms stall to a hand-off. These weights are reasoned, not tuned.

### Waits for state

That rule still took a wait in a state read for a blocking handler. Detaching gains nothing there,
because it needs the partition's lock that the read holds. Worse, an isolated run competes with the
worker for that lock, is found slow again, and so prolongs its isolation, with two thread hand-offs
per event.

We ran `bin/chaos hot-key --seed 22 --rate 2000` on 3 cores, with 24 spinning processes on them for
50 s. In one run, 291 of 386 stacks that the watchdog was about to call slow were in a state read.

| rule | slow runs | isolated runs of the hot key |
| --- | --- | --- |
| Any wait counts (two runs) | 192 and 272 | 1,155 and 1,740; in the first, as few as 12 runs in 2 s |
| **Waits for state do not count** (one run) | 22 | 8 |

The starved cluster missed its latency limits in all three runs.

## Calls

Each HTTP service has its own Netty threads, so a header supplier or DNS look-up that blocks delays
only that service. Our first guess was that one thread per service would do. With 512 calls in
flight to a local server it reached 25,000 to 30,000 calls/s, at 29 to 34 µs of CPU each. Attempts
now spill to a further thread, of up to four, whenever 32 are queued: 72,000 to 87,000 calls/s after
a first round of 50,000, at the same cost per call. At low rates only one thread wakes.

## Left open

- A blocked handler that ignores its interrupt keeps a thread until the node restarts. One that spins is
  now stopped; see [containment](containment.md).
- A handler that makes many slow state reads is detached only after 50 ticks, or 3 ms of CPU.
