# Sizing memory from the machine

## The problem

Every node had a heap of 4 GiB: too much for a small machine, and an eighth of one with 32 GiB. With the
point row store, the page cache caches stored rows, and an index in the heap grows with the keys.

## The heap

The JVM's percentage flags already read the container's limit, so the launcher detects nothing. The heap
gets half, and at most 16 GiB. We chose both by reasoning, and compared no throughput. Above 16 GiB, G1's
regions grow to 16 MiB, so it would copy the row slabs of 8 MiB, and touching the heap delays the start.

One node with 12 partitions, on 14 shared cores, one start each:

| `-XX:MaxRAM` | heap | resident | ready after |
| --- | --- | --- | --- |
| 512 MiB | 256 MiB | 409 MiB | 2.8 s |
| 2 GiB | 1 GiB | 1.2 GiB | 3.7 s |
| 8 GiB | 4 GiB | 4.2 GiB | 5.2 s |
| 32 GiB | 16 GiB | 16.4 GiB | 9.4 s |
| 128 GiB | 16 GiB | 16.5 GiB | 2.5 s, directly after the previous one had freed its pages |

## The row index

The index is charged 32 bytes per row, its size just after a table has doubled. Its actual size is a
poor signal: equal partitions double together, and tables do not shrink when keys are deleted.

Two things differ from a low disk. One full replica suffices to refuse input, since a node whose index
outgrew its heap could not start again. And leadership stays, since followers index the same rows. Like
a low disk, a full index forces a checkpoint every 5 s, because deletions count only once checkpointed.

## Filling a node

One producer sent new keys with values of one byte, until it was refused or the node failed. The first
two attempts never reached the limit.

| heap | change | keys | result |
| --- | --- | --- | --- |
| 256 MiB | Rows 7/16, index 3/16 | 0.66 million | The node died, with 196 MB of byte arrays for a budget of 117 MB |
| 256 MiB | A new slab is an eighth of the used bytes, instead of four times the last | 1.4 million | 111 full collections, and no progress. Classes, queues and partly used regions took the rest |
| 256 MiB | The first 128 MiB are not divided | 1.6 million | Refused; 2 full collections; index at 202% of its limit |
| 1 GiB | | 7.3 million | Refused; no full collection; 133% |
| 4 GiB | | 30 million | Refused; no full collection; 123%; restart in 4.3 s |

The index passes its limit by the rows that were not yet checkpointed, and by a second of input.

Queued inputs are charged by their encoded size, although a tiny one takes about 130 bytes once decoded.
Many producers of such inputs were not tried.
