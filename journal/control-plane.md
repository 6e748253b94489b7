# The control plane

## Problem
Placement came from the configuration file, and every node pinged every member ten times a second. A cluster must grow, shrink and repair itself, stay correct when the deciding node crashes in the middle of a move, and keep serving when that node's group has no quorum. A small round trip between cluster machines costs about 0.36 ms of CPU, so 199 peers at that ping rate would take 70% of a core.

The options below were compared by reasoning and in the simulator, not by building each.

## What the control group holds
Each log entry is a complete placement. Deltas would be smaller, but whole versions make the state machine one row, and let any node adopt any newer version from any peer. Pings and handshakes carry the version, and the side with the newer one sends it. A node stores it in its log, so it restarts without the control group. A node without data is the same case as a new one: it has version 0 and asks a seed.

Nodes report to the control group's leader, at an interval that grows with the cluster so that it receives 40 reports a second at most. A report is answered only if it names the wrong leader. Liveness and load are not replicated; a new leader rebuilds them.

## Who drives a move
| option | verdict |
| --- | --- |
| The controller sends each step to the partition's leader | Needs retries, fencing of old controllers, and a record of the step in progress. |
| The placement holds the target, and the partition's leader converges on it | Chosen. A step is a function of the log and the target, so a failover on either side needs no code. |

A leader with an old placement would undo a finished move. So a target has a generation, membership entries carry it, and a leader ignores a target below its log's. A node deletes a replica only on seeing a placement without it, which the controller commits after the leader has reported that generation complete.

## Details that decide safety
- **Membership at the log's base.** The first idea was a record in the write-ahead log. A corrupt log beside an intact state store would then resume from a checkpoint with the wrong voters. A row written when the entry is applied fails too, because a leader freezes a checkpoint's rows before its entries commit. The membership is part of `Checkpoint`, and so atomic with the rows and present in snapshots.
- **Getting a partition again.** A deleted replica that restarted empty could vote for a stale member of an old membership. Every new replica therefore starts as recovering (`disk-loss.md`), which also covers a deletion that a crash interrupted.
- **Replacing a dead voter.** Recovery polls every voter, so a learner would wait for the node it replaces. Removing that voter first leaves two, which tolerate nothing. Instead a non-voter among an odd number of voters needs only a quorum of intact responses: until its promotion commits, any quorum that includes it contains a quorum without it.
- **A late deletion.** A node that saw its removal only after being added and promoted again would delete a voter. The controller adds a node only after it has reported the version that removed it.
- **Evidence of rollbacks** is kept only between nodes that share a group. Another node is not polled by a recovery, and would later present an old position as new evidence.

## Forced recovery
The survivor appends a membership of itself in a term that is the next multiple of 2^32. Any later leader derives the number of recoveries from its term, so no special entry or replay logic exists. It skips 2^40 invocation ids, starts a new range of consumer epochs and suspends calls. Producer epochs are allocation times, and need nothing.

Emit sequences are gapless and so are reused. A consumer whose cursor is past the survivor's last emit would silently skip new ones, so [its cursor is refused](cursor-identity.md). Outboxes have the same problem with the target's deduplication, and continue as new producers.

## Idle cost
Links between replication peers are pinged; others connect on the first message, ping only along with messages and close after two idle minutes. A heartbeat response that reports nothing new waits for the next frame to that peer, at most 50 ms of a 250 ms lease. By count, that takes an idle link from 40 frames a second in each direction to 20, besides 10 pongs.

Twelve idle nodes on a machine with four runnable threads per core used 6 to 7.4% of a core each, 80 s after their start: 4.1% in the event loop, over about 180 wake-ups a second, and 2% in the JIT compiler. The profile was flat. It was 7 to 10% in an earlier, younger run in which each node's own HTTP client still pinged every node; a client now pings only the links that it uses.

## Failures
- Two moves that waited for a dead node filled their leader's limit of concurrent moves, and the redirection that would have ended them waited for that limit. A simulated scenario found it.
- The first graceful stop chose any follower in sync, often the one that had restarted a moment earlier, and readiness did not wait for the log's replay. In `rolling-restart` on an overloaded machine that follower took 0.7 s to take over. A stop now prefers followers that have been in sync for 3 s, and stays until the successor is elected.
- A restarted or new node that became leader of all its partitions at once delayed their inputs by up to 0.9 s, at 50,000 events/s on that machine. The delays coincide with the handovers to a JVM that has not run the leader's code yet. Partitions now return over 6 s.

## Not done
Log entries before a snapshot do not move. The write-ahead log can only append after a partition's base, and the journal would need a second, backward stream.
