# The identity of a cursor

## Problem

A consumer stores its cursor outside the cluster, and a cursor was only an epoch and a sequence.
Sequences have no gaps, so they are reused by a cluster that is founded again, by a forced recovery
and by a restore of all nodes. Once the new stream had passed the old sequence, the consumer resumed
there and skipped emits without an error.

## Options

| option | verdict |
| --- | --- |
| Limit a subscription's first fetch to its start, or to the last emit that survived a recovery | The first fix, chosen because it left `Cursor` unchanged. Any consumer's fetch lifted the limit for all, so it still skipped. It also needed a fetch before any acknowledgement, and a commit before the first answer |
| The cluster id in the cursor | HTTP cursors and the Kafka sink had that. The id is configuration, and survives all three cases |
| An id per stream, renewed at a forced recovery | Misses a restore. Also misses a survivor whose uncommitted entries differ from those that the lost majority committed at the same sequences |
| An id per leader, recorded for the emits that it appends | Chosen. It is Raft's log matching, with an id in place of the term, because terms repeat too |

## Design

A stream's row maps the first sequence of each leader to its history id, back to the last deleted
emit. That is one pair of about 12 bytes, and one more for each leader whose emits are unacknowledged.
A cursor is valid if the stream has its id at its sequence. Sequence 0 has id 0 and is valid everywhere,
since it skips nothing. No case needs code of its own, and the check keeps no state per subscription.

A batch ends where the id changes, so a cursor can stand at any of its emits. The cluster does the
comparison; a cursor store only keeps a third number.

The id is a hash of the cluster id, partition, output and the leader's two clocks at its start.
It needs no random numbers on the partition's thread, and is reproducible in the simulator.

A foreign cursor can also have a higher epoch than the new cluster offers. The store then reported
`FENCED`, and the consumer claimed again every 400 ms until it had passed that epoch. Now it asks the
cluster whether its claim still holds. If so, the cluster never issued the stored epoch, and the
consumer fails at once.
