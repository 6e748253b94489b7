# Restored copies

[One online command](recovery.md) has replaced `trust-data-directory`, `force-recover` and the first election below. The id ranges and the detection of copies remain.

## Problem

An independent check restored old copies of all data directories, trusted them and resent its input. 100 loads
had 146 holds, and one call id went out with another amount. In the other direction, `chmod -R` made three
intact directories look copied, and `status` showed only partitions without leaders.

## Can a copy prove that it is the newest?

| proof | verdict |
| --- | --- |
| It was closed cleanly, or sealed by a command before the copy | The same copy can be restored twice |
| It equals the original, which is then retired | The node may have run on another copy since. That only moves the operator's statement |
| All copies agree on each other's positions | A consistent old backup does too |
| An intact majority has the log | The only one. It is the existing automatic recovery, which keeps calls on |

So `trust-data-directory` always counts as a recovery, also on a directory that looks intact: that is the only
remedy for block-level snapshots of all nodes. A planned move of all disks at once costs one `enable-calls`.

## Ranges that differ between two restores of one copy

`force-recover` counted recoveries in the term's high bits. A copy holds the count, so each restore of it
would get the same invocation ids, epochs, outbox names and terms. Equal terms break log matching against a
replica of the first restore, and a partition that was not restored drops a repeated outbox's messages as duplicates.

| option | verdict |
| --- | --- |
| A random salt in the call ids | Independent of clocks, but leaves the other four, and replay needs a salt per range |
| A random range | Ids must rise and stay below 2^53, which leaves too few ranges |
| The first leader's clock | Leaves the terms |
| The command's clock, in seconds, in place of the count | Chosen. One number gives every range, with 2^21 ids per second until 2088 |

A clock that is behind the previous id is advanced in steps of 97 days. Adding one instead would give two
restores the same id again. Ranges can overlap only if a clock repeats the time of an earlier recovery, to
within one second per two million invocations that followed it.

## The newest log leads

The first design only raised the term. But copies differ in age, and two old ones can elect a leader against a
third that has committed more. That replica stops on the conflict, or never catches up. Letting it discard its log
would destroy the best copy. So the first election with a new recovery id needs an answer from every voter, and the
newest log. The condition needs no stored state: the last entry's recovery id is below the term's. The poll also spreads
the highest id before the election, so commands that ran at different times make one recovery.

Peers' remembered positions would send a trusted node back into recovery, so the command restarts its boot numbers
from the time in milliseconds.

## Telling a copy from `chmod`

`cp -a backup/. data` keeps each inode and creation time and restores the modification time. Only the change
time differs, exactly as after `chmod`.

| option | verdict |
| --- | --- |
| Accept a new change time if the mode or owner differs too | A repeated `chmod`, or Kubernetes' `fsGroup`, changes neither |
| Accept it after a clean shutdown | A relabel typically follows a reboot, also after a power loss |
| Rename a marker every second | A backup program would find that its file has vanished |
| Creation times, and a symbolic link named after the manifest's generation | Chosen. A link cannot be overwritten, and a program that skips it leaves it beside an older manifest |

That also detects an in-place restore of only the changed files, which the change time missed. It newly misses one case,
which is left to the peers: a backup of a running node, restored before the next start, in place and without links.

## Simulation

The existing checkers require every acknowledged event to remain, so majority losses got a workload and checks of their own,
which run in addition on every fifth seed. The first sweep reported lost messages. They waited in keys that the drawn
handler timeout of 50 ms had paused, and these runs have no operator, so they now use the default node settings. Seeds 1 to
2,000 then had 435 forced recoveries, 399 full and 366 partial restores, and no violation.
