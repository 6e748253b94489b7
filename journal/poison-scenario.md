# The poison scenario and the memory check

## Problem

Single inputs stopped nodes, and a paused node retained its former terms until its heap was full. The simulator has no
real heap, threads or sockets, and the fault scenarios broke only machines and ended before a leak did harm.

## Poison runs

No supervisor restarts a node, so the scenario requires no exit at all, which is stricter than never two nodes down.
All runs shared a machine of 32 cores with other work.

| run | result |
| --- | --- |
| Short, before handlers were quarantined | Two nodes exited at `fatal_handlers` |
| Seed 1, 20,000 events/s, load average 77 | `message_burst` left its partition unavailable for 5,014 ms. The message loop was not paused within 90 s |
| Seed 2, 20,000 events/s, load average 117 | Every fault ended; the loop paused after 179 s. The command's time limit ended it before the history was checked |
| Seed 3, 50,000 events/s, at `3956eed` | The burst took 1,202 ms. The scenario wrongly required `PROCESSED` for 800,000 waiting inputs, of which the producer completes the oldest as `ACCEPTED` |
| The same at `0b320afd`, load average up to 149 | No violation in 16.2 million inputs. The burst took 1,612 ms, and other keys at most 365 ms. Live p99 was 88 to 831 ms per fault. One stall of 6,267 ms lay outside the ten faults |

A loop pauses only once its inbox is full, so the scenario now waits while that inbox grows, and its quota is 256 MiB instead of 512.

The burst's 300 results passed through the partition's mailbox ahead of later input,
which then waited until 60 MB were replicated. They are now recorded one entry at a time, in turn with other work (`LeaderTest`).

## What "the earlier level" means

| option | verdict |
| --- | --- |
| Sample under load, after the warm-up | The collection's pause counts as unavailability. The heap also grew from 95 to 170 MiB in `zombie`, while the run stored more keys |
| Compare with a restarted node | Adds a fault to every scenario, and lacks the read caches |
| Sample without load, and allow for the stored data | Chosen |

The allowance began as 128 MiB plus 1 KiB per key. `zombie` grew by 249 MiB with 2.7 million inputs, and `kill` by 321 with
5.1 million, 2 MiB below its limit, so 32 bytes per input were added. Later runs suggest that this is generous: `random` grew by
316 MiB with 17.3 million. In a full run the check therefore finds only leaks of hundreds of MiB. Direct memory grew by 9 to 21 MiB
in ten scenarios, and reached 275 MiB during `slow_readers`.

A count of reachable `Leader` objects is exact. Before the scheduler's fix, `zombie` ended with 15 for 12 partitions, and its short
run with 8 for 6. Afterwards one short run of `partition` had 7 for 6, and its logs showed an election during the sample. A surplus
is therefore measured again if the leaders have changed meanwhile.

The short poison run grew by 49 MiB against a limit of 33. With a log cache of 4 MiB instead of 32 it grew by 16, so it uses that cache.
