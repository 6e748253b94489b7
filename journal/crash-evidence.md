# Finding the input that ends successive processes

## Problem

An input that calls `exit()` in native code ended its leader before anything was committed. The client resent it, and the successor ended
0.2 s later. With a supervisor, three nodes stopped 11 times in 45 s and paused nothing. Service functions were never counted.

## Options

| option | result |
| --- | --- |
| Commit a count before every run | Rejected by reasoning: one more commit per event |
| Handlers in another process | The only way to keep the majority; 80 µs per event ([containment](containment.md)) |
| Pause what a restarted node finds in its record | Rejected by reasoning: it pauses the keys that ran at a `kill -9`, and the neighbours of the faulty one |
| Pause the only input that two crashes share | Rejected by reasoning: saves one stop, but a slow input is shared by two crashes of a leaking heap too |
| Record in `/dev/shm` | Rejected by reasoning: a restarted Docker container gets an empty one |
| Record in memory, and write the file in an exit handler | Rejected by reasoning: misses `_exit()`, native stack overflows and the kernel's killer |
| **Record in a mapped file, report to the peers, and confirm in a trial** | Built |

## Design

- **The record** (`RunningInputs`) has a cache line per running thread, with two 64-bit hashes and no key. The first identifies the input by its position, timer or call id.
  The second covers key and payload, for an HTTP client that retries without an idempotency key. It cannot be the only one: a handler that fails
  at its thousandth equal event would be cleared by the earlier ones.
- **Stores go through `memcpy`.** After a writeback, the next store can wait for the file system's journal. In Java code that would delay a safepoint, which is why nodes run with
  `-XX:+PerfDisableSharedMem`. We did not measure that stall.
- **Exits are told from kills.** No Java code may run in an exit handler, so the handler is the C library's `time`, with an address in the mapping as its argument. Kills need more repetitions.
- **Reports** (`CrashReporter`) bypass Raft, because there is no majority when they are needed. Evidence only shrinks, so copies merge by intersection.
- **Trials** (`CrashSuspects`) separate the faulty input from slow ones that always run beside it. The latest started one goes first, and every fourth pass allows one more at a time. A trial is announced
  to the peers, so that no successor repeats it while the node is down. During a trial, other runs are taken out of the count of lost leaders.

## Results

Three nodes with heaps of 512 MiB shared three cores of a loaded machine. The supervisor waited 1 s. One run each:

| input | stops | paused after |
| --- | --- | --- |
| native `exit()`, before | 11 in 45 s | never |
| native `exit()` | 3 | 22 s |
| the same, resent with new idempotency keys | 3 | 27 s |
| the same in a function, beside 12 runs of 12 s | 3 | 26 s; no other key |
| three such inputs, beside 12 runs of 12 s | 9 | 67 s; no other key |
| `Runtime.halt` through `java.beans` | 3 | 24 s |
| `System.exit` through `java.beans`, with a handover | 6 | 39 s |
| the same, without one | 3 | 28 s |
| `_exit()` | 6 | 47 s |
| a heap filled on a JDK thread, with the record alone | 1, after 106 s | not within 150 s |
| the same, with `ThrashingDetector` | 2 | 44 s, for three lost leaders |
| the same in a function | 6 | 103 s |
| 12 functions of 12 s, and three `kill -9` of all nodes | 9 kills | none paused; the last ended after 102 s |

## Wrong guesses

- **That a full heap ends the process.** A loop on the common pool kept a node collecting for 95 s, and its successors too. JDK 25's G1 has no overhead limit. `ThrashingDetector` now ends such a process.
- **That a graceful shutdown is harmless.** After `System.exit`, the shutdown hook handed the partition over, and the input stopped all three nodes within 0.1 s of each other, twice. That hook now hands nothing over while a run is recorded.
- **That every stop names the function.** Two of the six stops for a function's full heap did not count. Its attempt had probably ended first, which clears it.

## Cost

About 70 ns per run for the hashes and the two stores, in a loop with payloads of 200 bytes on a busy core. Each data directory has a file of 1 MiB. After a crash during runs, the node sends each peer up to ten
small messages per second for 30 minutes. Innocent runs that were caught in two exits or three kills take turns, and so finish later.
