# Reusing a dead node's id

## Problem

A new node may take the id of a dead member, and a node may change its address. If the dead node was only paused, two
processes have one id. Each replaces the other's peer connections, and each report changes the member's address. A node
that finds another address under its id must tell a replacement from its own earlier address.

## Options

| option | verdict |
| --- | --- |
| Peers refuse a second connection while the first is active | Peers can decide differently, and the old node wins whenever the new one restarts |
| Stop when the placement's address changes away from one's own | Each founder derives version 1 from its own file. Behind proxies, the first committed version changes addresses without any replacement |
| The controller records every former address | A majority that moves back to its former addresses would stop for good |
| It records the address only when a dead member reports from another one | Chosen |

The list shares a varint with the member's dead flag, so stored placements decode unchanged. A replaced node stops before it
stores the placement, so each restart ends the same way. If both nodes return at once and the old one reports first, the new
one stops instead.

The test found a second fault. Founders list each other's addresses, and those override reported ones, so they never reached
a founder's replacement. They also gave clients the old address.

## A duplicate with the same addresses (O4)

Scaling the Kubernetes example started a pod with another pod's files. Both advertised one address, so the placement had
nothing to compare. Each connection of the duplicate replaced the member's, and peers then told the member that its disk was
rolled back: it lost its vote 140 times in a minute.

| option | verdict |
| --- | --- |
| Peers hold a new boot's connection until their own link reaches the same boot | Adds a round trip to every restart, and needs a rule for one-way partitions |
| Try a TCP connection to one's own address before binding it | A proxy accepts it although no node is behind it |
| **Dial one's own peer address with a random process id** | Chosen. Only the process that the address leads to may keep the id |

The first probe precedes all links, so the member is not disturbed. It is repeated every 5 s, for a duplicate that started
while the member was down. A network that drops connections to one's own address delays a start by 1 s, and has no protection.
A copy at another address had a similar effect: in one simulated schedule it took the id, and the running member stopped. The member's
reports stopped arriving when the copy connected, so after 3 s the controller took it for silent.
A start now also probes the placement's address for its id.

The example now mounts files by the pod's name, so an unplanned pod has none.
