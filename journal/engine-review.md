# Bounds and application code in the engine

## Problem

The simulator found no fault in the partition engine, but its handlers are well-behaved and its
payloads small. We read the engine against the invariants with two questions: where does
application code or an application's value reach an engine thread, and what grows with something
other than the size of a request? Each suspicion got a test first, and every one below failed it.

## Application code on engine threads

An exception in the engine stops the node, on purpose. The successor then runs the same input, so
any such path stops the whole partition.

| path | fix |
| --- | --- |
| `toString()` of a handler's exception, or of its cause in the log, throws | both are guarded |
| `cancel("\uD800")` deleted the rows of timer `?`, but not the pointer to them | names are validated on every use |
| A service function returns null | an ambiguous attempt |
| An idempotency window of `ChronoUnit.FOREVER` overflows | saturating conversion |
| A stack overflow inside a state read leaked the store's read lock, and closing the node hung | see below |

The lock leaks because an overflow can strike between `lock()` and the `try` block, or inside the
`finally` block. No arrangement of the two prevents that. Treating the error as fatal would let one
recursive handler stop every replica. Instead, a handler pushes 512 frames before it enters shared
code, so that it overflows outside. That costs 0.55 us per read of a map entry, large value or
overflow timer, and nothing for a key's main row.

## Missing bounds

| what grew | observed | bound |
| --- | --- | --- |
| Replies in the answer to one batch | 40 replies of 1 MiB exceeded the frame limit, and were resent until the test's timeout | 8 MiB; the rest follow as late outcomes |
| Responses to pipelined reads | 200 reads of 1 MiB closed the connection | 32 MiB unsent per partition |
| The entry that pauses timed-out runs | 10.5 MB for 40 events of 256 KiB | the ordinary entry size |
| `getEntries` | a whole map, under the partition's lock | 16 MiB |
| Inputs and producer name of one frame | limited only by the frame's 32 MiB | 131,072 inputs, 512 bytes |

## Fairness of calls

Live calls had strict priority. At a rate limit, none of 100 texts of overdue timers was sent while
550 live ones were. The backlog now gets every fourth turn.

Retries shared a queue with first attempts. With 300 keys whose requests always got a 503, the
circuit opened, and another key's call waited 15.4 s behind their probes. A call now joins the
backlog after three attempts, and that call takes under 0.2 s. Moving every retry there would put
one transient failure behind a whole timer storm.

## A duplicate

An idempotency key expired with the day of its event's admission, even while the event waited in a
paused key's inbox. A retry three days later was applied too. The window now starts at the outcome,
at the cost of one more row read per single event.

## Disk space of followers

Only the leader's free space was checked, so a leader with space could fill both followers.
Refusing input when any replica is low would make one full disk worse than one dead node. Input is
refused when the leader is low, or when no majority has space.

## Suspicions that were wrong

- Jackson might reject a dead letter whose error is cut between two surrogates. It does not.
- Overflow timers, the merge of a transaction with its base, and the search for an emit's block
  looked fragile. Model-based tests found nothing.

## Not bounded by a setting of its own

The keys that have an inbox item to run are held in memory, limited only by the backlog quota.
