# The engine's structure

The code that this entry describes is not on main.

## Problem

`engine.leader` held every feature in 76 flat files. `LeaderContext` gave each of them everything, including a
`LeaderHost` with over 20 methods that ran on three kinds of threads. Effects were `Runnable`s, so no test could see
them, and a call's state was shared between a worker and the event loop through atomics and closures.

## Options

| option | verdict |
| --- | --- |
| Narrow interfaces in place of `LeaderHost` | Not built. Features would still call across threads |
| A `Feature` interface with common hooks | Not built. The features share almost no hook, and the order of their flushes matters |
| Typed inputs and actions, and constructors that take only what they use | Chosen |
| Also type the callbacks that run at a commit | Not built. They change only the leader's own memory, on its own thread |

`PartitionProcessor` takes `ProcessorInput`s and yields `Action`s. What only needs its latest value, such as the
placement and the clock bounds, arrives as one `Conditions` record per round. A call crosses as an immutable
`CommittedCall`, and returns as `CallEvent`s. The test fixture's host, with 25 stubs, became one `switch`.

## Cycles

Packaging by feature exposed five cycles. Each was one class with two jobs, or a missing concept.

| cycle | cure |
| --- | --- |
| `key` and `invocation` | `RunQueue` held the detached runs. They are now `DetachedRuns` |
| `key` and `timer` | `KeyStore` updates a `KeyIndex`, which `TimerIndex` implements |
| `output` and `message` | `Streams` also managed the outboxes. That is now `Outboxes` |
| `input` with `message` and `history` | The prefixes of producer ids became `SenderKind` |
| `invocation` and `admin` | The bulk deletion left `DeadLetters` |

## Costs, and what is left

The constructor of `Features` is long, because it shows every dependency. Classes that other packages use are
public, and only `module-info.java` hides them. `PartitionHeader` still has public counters for all features,
since splitting it would change the format. A skipped record is still recognized by its error text, for the same reason.

One test changed its result. It had shared one in-memory header between two leaders, and so passed on a value
that was never stored.
