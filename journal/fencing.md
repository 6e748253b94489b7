# Fencing: the term, and a lease on top

## Problem
A node that was paused for 30 s wakes up believing that it owns its keys. It must commit nothing, and should neither call outside services nor disturb its successor.

## Options
| option | verdict |
| --- | --- |
| The owner checks a lease before it writes | The pause can fall between the check and the write. |
| Workers apart from storage, which checks an epoch (as in Temporal and MillWheel) | Safe, but a second hop per commit and a second ownership protocol. |
| The partition's Raft leader is its worker, and the term is the epoch | Chosen. The replicas that accept a commit enforce the fence, at no extra cost. |

These were compared by reasoning, not by measurement.

## How it works
`Replica.propose` takes the term in which the batch was computed, and ignores it in any other. A process leads a term at most once, because its vote is durable before it asks for others. So what commits of a term is a prefix of one process's proposals, which lets a leader run ahead on uncommitted state. The listener hears `onSteppedDown` before any entry of a later term.

No fence stops a request that is already on its way to an outside service. Committing the exact request first makes a late one a repeat. The lease only makes repeats rare.

## The lease
| duration | value |
| --- | --- |
| lease, from the moment a heartbeat was *sent* | 250 ms |
| a follower refuses votes, from the moment it *received* one | 300 ms |
| election timeout | 350 to 500 ms |
| a leader without a quorum steps down | 600 ms |

The 50 ms margin tolerates monotonic clock rates that differ by up to a sixth; the simulation draws rates from 0.93 to 1.07. A monotonic clock that stops while a virtual machine is suspended breaks the lease, but not the fence.

Three cases need care:
- **A follower restarts** and forgets its promise. Every replica therefore refuses votes for its first 300 ms.
- **A transfer** tells voters to ignore their promise, in a message that can arrive arbitrarily late. A leader that resumed after a failed transfer could never trust its lease again in that term, so it steps down as it sends `TimeoutNow`. It does not drain first: it waits until the target has been *sent* the whole log, and the target commits what was in flight. Proposals are never held back.
- **A recovering replica** may have forgotten a later term, so its responses earn no lease.

A woken node cannot force an election: pre-vote changes nobody's term, and voters that hear from a leader ignore the request. With the promise after a restart removed, 600 random simulation runs still passed; `restartedFollowerHonoursLease` fails.
