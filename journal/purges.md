# Bulk deletions

## Problem

An inbox or a mass of dead letters could fill a partition's quota, and the only remedies handled one
input per command. The keys of a removed key type paused as their timers fired, and every command
refused their type. A removed output existed only on the partitions that had used it, so the others
failed `subscription delete` and `output discard`.

## Who drives the pages

| option | verdict |
| --- | --- |
| One entry deletes everything | Unbounded: each purged event needs an outcome for its producer |
| A stored job that the leader works on | Survives the client, but needs a table, a status query and a way to cancel it |
| **The client asks for one page at a time** | Chosen. No stored state, interrupting the command stops it, and one page per commit leaves room for live input |

## Delayed requests

"Delete everything" is not idempotent: an attempt that a network has delayed would delete inputs
that were accepted after the command returned. The first request therefore only reads a bound, which
every page carries: the last emit, the last invocation id, or the inbox's tail.

Arrival time was the first idea for inboxes. It fails in a grace period, when the timer clock stands
still and later inputs get an earlier time. Sequences fail too, because an empty inbox starts again
at 0. So the key must be paused, and each page is conditional on its command version, which both a
resumption and the last page change.

## What a purge keeps

Results of asynchronous calls move to the end of the inbox. Each is the only record of an outside
effect. Purged events do not become dead letters, since those count toward the same quota.

A key type's calls are stopped like any other, and its keys go only when no attempt is in flight.
Dropping the rows at once would have needed a second way to end a call, for results without a key.

## Measured

One run of three local nodes, on 32 cores at a load average of 100, including the
command's start: `key purge-inbox` deleted 30,000 events in 1.6 s, and `key purge-type` deleted
200,001 keys in 3.3 s.

## A mistake

The client first found an output's partitions from their status. That needs the role `consume`, so a
token with only `admin` could no longer delete a subscription. `SecuredClusterTest` caught it.
