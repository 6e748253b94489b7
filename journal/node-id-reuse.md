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
