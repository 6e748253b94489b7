# Bounds and application code in the engine

## Problem

The simulator found no fault in the partition engine, but its handlers are well-behaved and its
payloads small. We read the engine against the invariants with two questions: where does
application code or an application's value reach an engine thread, and what grows with something
other than the size of a request? Each suspicion got a test first, and [bugs](bugs.md)
lists those that failed it. This file keeps the reasons for the fixes.

## Application code on engine threads

An exception in the engine stops the node, on purpose. The successor then runs the same input, so
any such path stops the whole partition.

A stack overflow in a state read can leak a lock: it can strike between `lock()` and the `try` block,
or inside the `finally` block. No arrangement of the two prevents that. Treating the error as fatal would let one
recursive handler stop every replica. Instead, a handler pushes 512 frames before it enters shared
code, so that it overflows outside. That costs 0.55 us per read of a map entry, large value or
overflow timer, and nothing for a key's main row.

## Trade-offs

- A call joins the backlog queue after three attempts. Moving every retry there would put one
  transient failure behind a whole timer storm.
- Starting an idempotency window at the outcome costs one more row read per single event.
- Refusing input when any replica is low on disk space would make one full disk worse than one dead
  node. Input is refused only without a majority that has space. A low node reports as lagging,
  which reuses the handover of a graceful stop. The price is that it does not count as in sync, so
  another working replica of its partitions is not removed until it has space.

## Suspicions that were wrong

- Jackson might reject a dead letter whose error is cut between two surrogates. It does not.
- Overflow timers, the merge of a transaction with its base, and the search for an emit's block
  looked fragile. Model-based tests found nothing.

## Not bounded by a setting of its own

The keys that have an inbox item to run are held in memory, limited only by the backlog quota.
