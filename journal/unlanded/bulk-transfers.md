# Bulk data beside live traffic

The code that this entry describes is not on main.

## Problem

One connection per peer carried everything. Up to 8 MiB of a lagging follower's entries could stand
before a heartbeat, a vote or a rate-limit permit, which is valid for 100 ms. Snapshots had their own
connection, but their window of 4 MiB filled the same router queue. The only restraints were two fixed
rates, 5 MiB/s for a learner and 20 MiB/s for history, which are too much for a slow link and too little
for a fast one.

## Two connections

| option | verdict |
| --- | --- |
| Priorities in the sender's queue | Cannot reorder what the socket's buffer holds |
| One connection, with large entries in fragments | Still one retransmission queue, and needs a window for live entries too |
| A lagging follower's entries move to a second connection | The burst before it counts as lagging stays on the first, at every relapse |
| **All entries on a second connection** | Chosen |

A heartbeat now overtakes entries, so it names the last entry that the follower has acknowledged
instead of the last one sent. A second one follows the entries, to detect their loss, only if none was
sent during the tick. `TimeoutNow` overtakes too, so a handover waits for the target's fsync.

## The window

Two connections still share a router's queue, and the follower's log disk, which writes in order.
`BulkWindow` therefore limits bulk data by its delay from sending to fsync. An entry is bulk if it has
already committed, or if its follower lacks one that committed two ticks ago.

| idea | result |
| --- | --- |
| The lowest delay ever seen as the base, as in LEDBAT | Rejected by reasoning: a busy follower would hold the window at its floor for good |
| Allow a multiple of the base, as in BBR | Rejected by reasoning: each transfer's base includes the others' queues, so several raise each other without bound |
| The base is the delay of the first chunk after the window has drained | Built, and failed `writesOvertakeABacklogOnASlowDisk`. The chunks behind it shared its fsync, so the base grew with the window |
| **The base is the delay of a chunk that is in flight alone; allow 5 ms more** | Chosen |

The receiver reports how long a chunk waited for earlier fsyncs, and the sender subtracts that. With
group commit, a lone chunk waits for one fsync and any other for up to two, whatever the window.

In `BulkTransferTest`, whose link has one queue for all connections, a message or a write takes under
50 ms throughout a transfer. The transfer uses this share of the capacity:

| | 1 MiB/s | 10 MiB/s |
| --- | --- | --- |
| Entries over a slow link | 93% | 95% |
| A snapshot over a slow link | 90% | 93% |
| Entries to a slow disk | 87% | 66% |

The disk loses an fsync and a round trip per batch of 5 ms. An entry or row is never split, so one of
512 KiB still occupies a shared queue for its whole length.

## The floor

The first floor was one chunk of 16 KiB per round trip, and we expected the window to find any spare capacity.
On three 8-core machines at 250,000 events/s, a follower that was 56% busy never caught up, and needed 12
snapshots. `followerCatchesUpWithAGrowingLogDespiteJitter` reproduces that: with a third of the capacity
in use, it lagged by 2.9 s after 5 s. Jitter alone exceeded the 5 ms, so the window stayed below the log's growth.

The window now shrinks only after two late rounds in a row. While it delivers less than twice the backlog's
growth, its target is 50 ms. Redundancy matters more than those milliseconds, and a permit still arrives in time.
The table above predates this change.

## Large partitions

A partition could repeat its snapshot forever, for two reasons.

- The leader released the log 120 s after the transfer. It now keeps it while the follower's lag shrinks in each two minutes.
- The sender gave up after 10 s of silence, also while the follower installed the rows. Its retry was refused, and took the retention with it. The timeout now grows by the time that the transfer has taken, and the retention outlives a failed retry. We found this one by reading.

## History after the rows

A move used to send the keys' journals first, which delayed the new replica's vote by up to 17 s. We had
chosen that because nothing would otherwise stop the last old replica from leaving too early. The new
replica now fetches them after it has caught up, and reports `BACKFILLING` meanwhile. It votes, and a
failed voter is removed at once, but a working one stays. Sending them on the snapshot's connection was
simpler, but a change of leader would have lost them; a fetch continues from its last stored entry.

The log expires in the order of writing, so the entries right after the snapshot would go before the
older history, and leave a gap. The fetch therefore runs up to the present, twice, and stores those
entries again.

The simulator found one mistake (seed 120): a replica that was moved away again before it had its
history blocked that second move. Only replicas that stay count now. `ClusterMembershipTest` found another:
the fetch could start before the log's tail had arrived, which then pushed the history out of the retention.
