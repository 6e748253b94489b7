# Inline handlers or a virtual thread per invocation

## Problem

[Inline runs](handler-scheduling.md) need a watchdog, and [replay](call-intents.md) runs a handler
twice for one call. A virtual thread per invocation, which parks in a call, needs neither.

## Options

`experiments/engine-trade-offs/run.sh scheduling` runs the benchmark's handler through the production
`InvocationContext` under both schedulers, and verifies every checksum. Both encode the same rows and
intents, and neither writes a log. The figures are process CPU in µs per event, from three runs on 8
cores of an AMD EPYC VM.

| | inline, with replay | virtual threads, 8 carriers |
| --- | --- | --- |
| 4 events per round | 6.4, 5.5, 5.6 | 52, 55, 58 |
| 32 | 6.0, 5.2, 5.1 | 21, 24, 22 |
| 256 | 5.6, 6.1, 5.4 | 14, 15, 15 |
| 256, all but the hub keys' events call | 12.5, 12.4, 14.1 | 25, 25, 24 |
| Heap of 100,000 waiting keys | 50 MB | 2,290 MB |

These figures overstate the cost of virtual threads. `JsonCodec` keeps its buffers in a thread-local
pool, so each thread allocated and held its own, which probably accounts for most of the 23 KB per
waiting key. The script now gives them a shared pool and also tries one carrier; **neither variant
has been measured yet**. An earlier run on a busy machine also showed that a `Phaser` takes at most
65,535 parties, so a round now resumes a bounded number of calls.

## Decision

Handlers stay inline. The pool does not explain why the gap grows from 9 to 49 µs as rounds shrink;
that points to the hand-off between threads. Replay also keeps the simulator single-threaded,
makes every call exercise the recovery path, and leaves waiting keys as rows that can spill to disk.
