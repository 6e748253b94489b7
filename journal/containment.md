# Containing inputs that kill a JVM

## Problem

One event whose handler allocated without bound caused 11 node exits in 46 s. The run was detached,
which made its input durable, and each new leader ran it at once. `System.exit` is worse: it precedes any
write, and the client resends the input to the next leader.

## Options

| option | nodes lost | why not, or what it covers |
| --- | --- | --- |
| Handlers in a child process | none | A hand-off per event costs 80 µs ([scheduling](handler-scheduling.md)) |
| Rerun inherited detached runs in a child JVM | one | Misses every death before detachment. After any failover, innocent slow keys would wait for a second instance of the application to start |
| Record the running key in a memory-mapped file | two or more | The node reads it after its restart, and the successor dies within a second. Built later, to [end crash loops](crash-evidence.md) |
| Limit the bytes that one run allocates | none | A correct handler can create gigabytes of garbage |
| **Rewrite the application's classes, and sample the heap** | none | Exits, and memory that application code retains |
| **Commit the pause while the run continues** | at most one | Loops inside the JDK, and native crashes |
| **Count lost leaders in the log** | three | Any other slow death |

The first four were rejected by reasoning, and not built.

## Stopping a thread

JDK 25 cannot stop a thread, and an asynchronous exception would be unsafe inside the engine.
`ClassRewriter` inserts a poll at each method entry and backward branch of application classes only.
Until the first stop request, a `SwitchPoint` compiles that check away. The stack maps are copied, not
computed, so absent optional libraries do no harm. All 33,898 linkable classes of 223 jars (Spring,
Maven's plugins, Kafka and Scala) passed verification after rewriting; loading them took 20 s instead of 14.

`-XX:+ExitOnOutOfMemoryError` had to go, because it ends the JVM for `new ArrayList<>(n)` with a bad `n`,
which harms nobody else. The runtime's own threads halt the node on that error instead.

## Whom to stop

The JVM knows what a thread has allocated, not what it retains. A run retains at most the smaller of its
allocation and the old generation's growth since it began. When these bounds add up to a third of the
free heap, the largest runs are stopped. Forcing a collection would be exact, but its pause could cost
the leadership, and with it the verdict.

A run that only creates garbage looks the same beside one that retains memory. Such a violation is
therefore inconclusive: suspects are rerun one at a time, a second later, and the third violation pauses
the key. None of this uses the failure policy's attempts.

**Wrong guess: that sampling every 4 ms would do.** With 256 MiB heaps, a loop that retained 4 MiB arrays
killed two nodes, and so did the stress test's concurrent loops: the log's thread got the
`OutOfMemoryError`. A synchronous signal was needed. `HeapReserve` is a softly reachable array, which the
JVM frees instead of throwing. Polls in code that can allocate read a weak reference to it, and the
runtime allocates from the freed memory until the culprit's next poll. Both cases have passed since.

**Wrong guess: that a run which ignores its stop may reach the limit a second time.** A test failure at a
load average of 100 led to 20 pairs of a JDK loop followed by a native crash. One loop apparently filled
two nodes' heaps, because collections cost the first its leadership before the verdict. Two crashes hit a
node on which the previous loop was still running and which was losing its leadership, so they were
repeated on a second node. A violation is now conclusive once the run has allocated a sixteenth of the
heap after its stop. The test now restarts the nodes between the two faults, and counts crash reports.
Each of the next 40 inputs ran on one node, but the load was falling meanwhile. A crash on a node that
is losing its leadership still costs a second node.

## Native crashes

HotSpot's other threads keep running while it writes its error file and runs the `-XX:OnError` command.
With `sleep 1` there, the crashed run looks blocked and is detached, the guard finds its thread's name in
the file, and the pause commits before the process ends. This costs nothing per event. It fails if the
crashed thread blocks a safepoint that is needed within those milliseconds. The price is a second more of
a process whose memory may be damaged. The first version missed service functions, since the file names
the carrier of a virtual thread.

## Lost leaders

A successor cannot tell a run that killed its leader from one that merely ran during a power cut. Pausing
after one loss would pause every slow key at each failover, so it takes three, with a delay before the
last. Only runs that outlast 50 ms after their first tick write the count.

## Results

`ContainmentTest` runs 19 faults and a seeded mix on three processes. It passed with heaps of 256 MiB,
768 MiB and 4 GiB, on a machine with a load average near 60. Seconds from the event until its key was
paused and another key had been served:

| fault | 256 MiB | 768 MiB | 4 GiB |
| --- | --- | --- | --- |
| Retains small objects | 2.6 | 3.8 | 9.1 |
| Retains 4 MiB arrays | 2.2 | 4.0 | 11.5 |
| `new byte[Integer.MAX_VALUE]` | 2.0 | 2.1 | 2.1 |
| `System.exit` | 0.04 | 0.07 | 0.09 |
| Fills the heap inside the JDK | 1.4 | 5.2 | 27.2 |
| Native crash | 1.2 | 1.3 | 1.6 |

On `c7b7acf`, each of the 20 cases lost two nodes of a fresh cluster.

The cost per event was measured with freight's GPS ping in the test kit, with a node's inlining options.
Three pairs of JVMs ran, each pair at once on the same two busy cores. Median CPU time per event:

| application | pair 1 | pair 2 | pair 3 |
| --- | --- | --- | --- |
| Loaded directly | 4.78 µs | 5.16 µs | 5.15 µs |
| Isolated and rewritten | 4.80 µs | 5.12 µs | 5.71 µs |

The noise exceeds the difference. An earlier, noisier series, whose codec wrapper was three frames deeper,
had minima 0.1 to 0.4 µs above the direct ones. `GuardedThread` adds 2.3 ns per run and about 50 ns per batch.

## The scheduler

- A replacement worker's lambda held the slow run for the thread's whole life, and through it the rows of
  a term that had ended. A run that never returns did the same, so `SynchronizedRows` now drops the rows.
- A CPU-bound pool's slot was freed only after 50 ms of CPU time, which a blocked run never reaches.
- The blocking pool had the same fault at 1,024 runs that ignored their interrupt, and the watchdog at
  2,048. Abandoned runs now count against neither.
