# Simulating erasures, broadcasts, expiry, listings and purges

## Problem

The random workload never erased, broadcast, expired, listed or purged, so only directed scenarios covered those operations. Most of the testers' finds were where two features meet.

## Options

| Option | Outcome |
| --- | --- |
| Add the operations to the scripted keys | Not built. All 19 checkers rebuild each key's history from its emits, which an erasure deletes, so each would need exemptions |
| A further key type in the main run | Not built. That run has no archive, so no restore, and every fixed seed's schedule would change |
| A run of its own, with a model of intervals | Chosen. `LifecycleSimulation` runs for every fifth seed, and leaves the other runs as they were |

The model knows only when each request was first sent and when it completed. A read is checked when it completes: an event must be visible unless a removal or an expiry
may have followed it, and must be invisible if one certainly has. A restore makes the requests after its cut incomplete again, and the client resends them.

`MutationTest` runs only this simulation for its 11 mutations, and omits it for the others, whose time so stays the same. Each of the 11 is reported by 3 to 8 of the seeds 1 to 8.

## What the first 2,400 seeds showed

| Seeds | Finding |
| --- | --- |
| 4 | A bug: [a gap in an archive that was never down](bugs/LIFECYCLE-F1-gap-after-snapshot.md). Before the fix, 6 of 300 seeds had a gap at their restore |
| 8 of the first 60 | The model's error. A key is listed while it is being erased, even if it never existed, and until a broadcast that reached it meanwhile is dropped. A listing promises only "at most once" for such a key |
| 1 of the first 60 | The model's error. A resent event stays erased only if the erasure was complete before the restore |

## Wrong guesses

- Two mutations that make a request loop, an unstored broadcast position and an endless purge, took 58 s and 19 s for 8 seeds. They were replaced by cheaper ones.
- After a restore, `SimulatedCluster.findNewestPlacement` can return the configured placement, because both have version 1. That looked like a backlog that never drains, in over 20 seeds.

## Not covered

- A run whose archive has a gap restores its latest point, since the manual excludes the erasures in a gap.
- The events have idempotency keys. Named producers, messages, timers and dead letters of erased keys are left to the directed scenarios.
- The store never fails, there is at most one restore, and there is no forced recovery.

## A test over all tables

`TableLifecycleTest` switches over `Table` without a default. Its fixture gives two groups of keys rows in 30 of the 44 tables, and it tells a row's owner by searching its bytes for
the key's name or hash, so it does not depend on `Table.getOwner`. Four more tables get rows from the split, and one from the restore. The other nine exist only during an
operation or after a forced recovery, so the test shows only that none is left behind. It found no bug.
