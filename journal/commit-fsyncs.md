# Fsyncs on a commit's path

## Problem

Since [K4](bugs/K4-damaged-last-write.md), a batch was durable after three writes and three fsyncs in a row: the segment's and
those of both manifest files. The device is fast, but the sync thread waits for a core after each of the six blocking calls.
At 150,000 events/s, a prototype that sealed only once per second halved the commit's latency, and reopened K4.

## Why one fsync is not enough

After one fsync, a power loss can leave the same bytes in two histories. In one, the write was torn and never acknowledged. In
the other, it was acknowledged and then damaged. No replica can tell them apart from its own disk, unless it knows
exactly what a torn write looks like.

| option | verdict |
| --- | --- |
| Seal without an fsync, or later | K4 returns for a power loss between the acknowledgement and the seal |
| A replica with a doubtful end asks its peers, as in protocol-aware recovery | After a power loss under load, every end is doubtful. Two replicas cannot prove that they never acknowledged the entry, so an intact majority waits for the third. A batch also holds votes, and a single replica has no peer |
| Commit after one fsync on all replicas, or after the seal on a majority | Survives one damaged end, but two lose the entry silently, where today the partition stops. It also waits for the slowest replica |
| Write each batch twice, in parallel | Doubles the log's bytes, and damage to both copies passes as a torn write |
| A checksum and address in every sector, so that a torn write is a mix of valid old and new sectors | The only local proof. It needs a new layout and atomic sector writes; on a device without them, a power loss would make every log corrupt |
| **One seal per batch, in the two manifest files by turns** | Chosen |

None of the rejected options was built. The second is safe, but stops partitions that recover by themselves today.

## Design

[The first log](write-ahead-log.md) rejected alternating manifests: damage to the newer one looks like a torn write. The parity
block resolves that. It lies at the log's end until the next batch overwrites it, so it proves that there is no next batch.

- A seal goes to one file if its batch overwrites the parity of a batch of the same process. Every other manifest goes to
  both: at a start, for a new or recycled segment, and for the first batch of a process or a segment.
- If both files are valid, the newer one has the last completed seal.
- If one is invalid, let S be the sealed address of the other. The invalid one was older or equal, or it sealed the one batch at S,
  since the seal after that would have replaced the valid file.

| at S | conclusion |
| --- | --- |
| A valid batch | It is replayed. No later batch was sealed |
| The parity of the batch before S | No batch at S became durable, so none was sealed |
| The start of a segment, or the end of an earlier process's batches | A seal of a batch at S would be in both files before its acknowledgement |
| Anything else | Corrupt: the node recovers from its peers |

Power losses alone never reach the last row. One write is in flight at a time, so a torn manifest comes with a valid batch or
parity. The exception would be a start that finds a torn batch and then tears its own manifest. A start therefore restores
and syncs the parity before it writes a manifest.

The generation link can be one ahead of the remaining manifest. That counts as a copy unless the batch at S is valid.

**What changes.** A torn batch together with a damaged manifest file used to open as intact, and now counts as corrupt. A device that
silently drops the newest seal's write and also damages that batch now passes; before, it had to drop two writes.

## Results

`CostBudgetTest` has a third fewer fsyncs and about 10% fewer log bytes in `state`. Alone, on `fleet` at 150,000/s, the change was inconclusive
on a contended host: the commit p50 was 36, 22 and 95 ms before, and 21, 41 and 73 after. [Together with cheaper batches](producer-updates.md#results),
it fell from 21 to 9 ms.

## Tests

`LogTailDamageTest` has each row of the table, and power losses at every operation of a start. `LogCrashTest` requires that no sequence
of crashes makes a log corrupt.
