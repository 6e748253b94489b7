# Opening a producer without every partition

The code that this entry describes is not on main.

## Problem

Opening a named producer waited for a commit on every partition, so one slow partition out of 240
stalled all of them. That includes each HTTP batch that does not follow its node's previous one. The
wait bought four things:

1. Earlier instances are fenced everywhere.
2. The resume position is the highest that any partition has.
3. The producer's own sequence starts above every position that the name has used.
4. An unsent input is known to be unapplied.

## Decision

Only the partition of the name must answer, because it allocates the epoch. The others are asked at once,
and get no input before they have answered. Opening waits 100 ms for them, so a healthy cluster behaves
as before. After that:

| | without a partition's answer |
| --- | --- |
| Fencing | The old instance can write there until the request arrives, but never after the new one. It fails at its first batch to another partition, or when it next stores its resume position |
| Resume position | A lower one is safe. It is stored in the name's partition every 5 s, so it is at most that old. Inputs that the late partition has settled complete as `ACCEPTED`: their outcomes are deleted, and a resend would report a failed input as processed |
| Own sequence | See below |
| Unsent inputs | One with a source position ends as `UNKNOWN`, because the old instance may have sent it |

## The producer's own sequence

A late partition may hold positions above those that the new instance has already assigned. It would
acknowledge such inputs as duplicates, and lose them.

| option | verdict |
| --- | --- |
| Inputs without positions wait for all partitions | The stall only moves |
| Each epoch starts at a multiple of 2^40 | Epochs reach 2^52 after a recovery, and source positions have no bound |
| The name's partition leases ranges of positions | Its outage then stops a running producer, and released data has no lease |
| An offset per partition | Settled positions are global, so each would need translating |
| **Renumber the queue when the answer arrives** | Chosen. Those inputs were never sent. Flushes keep referring to their first positions |

A queue that mixes both kinds of position cannot be renumbered, so that producer fails with `CONFLICT`.

## Not done

A majority of partitions could allocate the epoch, which would remove the last single dependency. It
would not reduce the cost of an opening, which is still one small request per partition. Opening only
the partitions that get an input would, but an old instance could then write to the others for 5 s on a
healthy cluster.
