# Resuming a producer after a recovery

The code that this entry describes is not on main.

## Problem

A resume position says that every input up to it is durable, in whichever partition. Batches carry it to their
partitions, and a new instance took the highest. After `force-recover` or a trusted old copy of some partitions, the
others still reported a position beyond the loss. In `ResumeAfterRecoveryTest`, a source resumed at 40 although its
events from 21 on were gone from one partition, and nothing told it so.

## What stays true

A recovered partition keeps a prefix of its log. So it has all of its inputs up to its *complete position*: the higher
of the last position that it accepted and the last resume position that it was told.

The options were compared by reasoning, except the archive's, which had been built.

| option | verdict |
| --- | --- |
| Resume at the lowest complete position of all partitions | Safe, but a partition that gets none of a source's keys stays at 0. Every restart would read the whole source |
| The same, only over recovered partitions, until an instance has caught up | A move to new disks, which loses nothing, would still rewind most sources. It also needs a flag per producer and partition |
| Store the position in every partition | 240 writes per HTTP batch |
| Use the positions of 5 s before the loss | What a restore from the archive did. It needs the times of all partitions, which `force-recover` lacks, and trusts their clocks. It also missed the positions inside a split's stored last batch |
| **Store with the position what each partition had accepted** | Chosen. A few bytes per partition in a write that existed. It needs no clock, and rewinds only as far as a partition lacks inputs |

## The mechanism

The name's partition stores a `ResumePoint`. A new instance passes its position to each partition, with that
partition's requirement. One that meets it raises its complete position. The instance resumes at the lowest
complete position of the recovered partitions. Nothing marks the recovery as done, so an instance that crashes during its resend
leaves no special state.

Opening waits only [100 ms](producer-opening.md) for the other partitions. An instance that has not heard from all
resumes at the stored point, and fails if a late answer shows a loss. Our first design would have failed for ever behind a
link that is slower than that. The failing instance therefore marks the point, and the next waits 5 s. So does the
first one after a recovery of the name's own partition.

A Kafka source with `start = latest` opens its producers twice, so that no recovery rewinds it to before its start.

## Limits

- A position of format 1 has no requirements until its producer has stored another.
- Once a partition has been recovered, a crashed instance's successor resumes up to 5 s earlier than before.
- A running instance learns of a loss at its next input to that partition. Otherwise its successor does.
