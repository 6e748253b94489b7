# Disk loss: rejoining as a non-voter

## Problem
Raft assumes that a replica remembers its votes and acknowledgements. Let A and B commit an entry while C is down. If B's disk is replaced and A stops, B and C elect C, and the entry is gone. A forgotten vote can also give one term two leaders, and a forgotten term can revive a deposed one.

## Options
These were compared by reasoning and in the simulation of the core.

| option | verdict |
| --- | --- |
| An operator removes the node and adds it under a new id | Safe, but manual, and it needs the loss to be noticed first. |
| Vote again after catching up with any leader | That leader may be deposed. With the poll below removed, the simulation lost a committed entry at its 51st seed. |
| Poll a majority for its term | With five replicas, a candidate outside that majority can still hold the forgotten vote. |
| Poll every other voter, then catch up | Chosen. With three replicas it costs nothing more. With five, recovery waits while another one is down. |

## Protocol
A recovering replica receives entries and snapshots, but marks its responses. The leader counts them toward no commit, lease or quorum. The mark is stored with the term, and a replica without a stored term is recovering, so empty directories never form a cluster.

1. It asks every other voter for its term and last entry, with a fresh nonce, and adopts the highest term. If a quorum of the voters (itself included) is recovering, it starts over.
2. It asks again. A candidate could use the forgotten vote and then lose its own disk between two responses of the first round; its other voters reveal that term in the second. This case comes from reasoning alone.
3. It waits until it has committed an entry of its current term, and its log is at least as up to date as the best one reported.
4. It records a vote for itself in that term, so it votes and campaigns only in later ones.

Why that suffices:
- *Votes.* A forgotten vote matters only to a candidate that is still running, which was polled, or to one that won, whose quorum includes an intact voter.
- *Acknowledgements.* A leader may still count one after the loss. That leader's log was polled, or the entry is on an intact member of the quorum, and the most up-to-date log contains every entry that can commit. Without the log condition of step 3, the simulation of five replicas lost an entry at its 88th seed.
- *The leader's match index* may be stale. Every heartbeat names an entry for the follower to verify, so the first one is rejected and the index is lowered.

## Detection
| evidence | found by |
| --- | --- |
| no stored term | an empty or corrupt log |
| the files are copies | the log store |
| the checkpoint is below the log's base | the replica at start; it discards that log, unless it is the only replica, in which case it refuses to start |
| a peer has seen a later position | the handshake |

After each fsync, a node tells a peer its durable position ahead of the next message. Peers save it once a second. A position alone is not enough, because a rolled-back node that restarts a few times alone writes past it. So each boot has a number and a random id, and a node keeps the start positions of its last 64. It sends nothing to a peer until that peer has reported what it remembers and the conclusion is durable.

The first version put the position at the start of each frame. An acknowledgement added later to the same frame could then rely on a write that the peer never heard of. This was found by reading, not by a test.

False evidence is dangerous too, since two recovering nodes of three wait forever. A peer therefore saves a new boot before it answers a recovery request, and evidence is ignored while all partitions shared with its source are already recovering. That was not enough: the whole-cluster simulator restored a second node from a backup that predated the first node's recovery, and its old memory sent the first node into recovery again, for good. A recovering node now forgets its earlier boots and numbers the current one above every boot that peers report, so evidence from before a recovery is recognizably old.

That covers only the boots that some peer reports during the recovery, and a backup can hold others. So a node whose files are copies also discards the peer positions in them. A block device that is rolled back without a local trace can still present such a position, and start a needless recovery on a peer. That loses no data, but the partition stops if a majority is then recovering.

## What needs an operator
- **A majority was copied**, for instance a cluster moved to new disks. A move and a restored backup look the same from inside, even after a clean shutdown, and resuming a backup would repeat invocations under ids already used. So the nodes wait. The operator lets them vote with new id ranges; see [restored copies](restored-copies.md).
- **A group of one or two** tolerates no loss.

A rollback that leaves no local trace goes unnoticed if the node first forms a majority with peers that have not seen the lost writes. That takes a second fault: the peer that has seen them must be unreachable.

The argument assumes that the recovering replica learns the current voters. The poll restarts when its log changes the membership, and the simulation combines both faults, but there is no proof for that combination.
