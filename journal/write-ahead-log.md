# The write-ahead log

All partitions of a node share one log, so that one fsync serves them all. It has to carry 150 MB/s
at little CPU, tell a torn tail from corruption, notice that it was restored from a backup, and stay
bounded while some partition cannot checkpoint. The layouts are drawn in `LogRecord`, `BatchHeader`
and `Manifest`.

Figures are from four cores of a shared 32-core VM with ext4 on a virtual disk, while other builds
ran. The programs are in `experiments/write-ahead-log`.

## Direct or buffered I/O
`SyncBenchmark` overwrites written blocks and syncs. CPU µs per write, as the median (range) of five
alternating runs:

| write | buffered + fdatasync | O_DIRECT + fdatasync | O_DIRECT + O_DSYNC |
| --- | --- | --- | --- |
| 4 KiB | 83 (69–97) | 60 (48–84) | 63 (55–119) |
| 64 KiB | 304 (133–414) | 64 (60–73) | 63 (52–76) |
| 256 KiB | 1,132 (164–1,353) | 96 (84–107) | 80 (66–138) |
| 1 MiB | 756 (282–4,934) | 165 (157–305) | 103 (92–146) |

The direct runs evict the file from the page cache, so the buffered runs pay for allocating pages.
Their best run is the fairer one, and it is slower too: median latency 221 against 165 µs at 4 KiB,
and 882 against 570 µs at 1 MiB.

**Chosen: O_DIRECT with fdatasync.** It also never reads back a page whose write-back failed.
O_DSYNC gains clearly only at 1 MiB, about 1% of a core at 150 MB/s, and would need a second
descriptor for filling new files. File systems with blocks above 4 KiB use buffered I/O, because the
JDK aligns direct I/O to the block size.

## The whole log
`LogBenchmark`, default settings, one batch at a time, single runs of 4 to 8 s. Latency and CPU
include both thread wake-ups.

| batch | batches/s | MB/s | p50 / p99 µs | CPU µs per batch: event loop / sync thread |
| --- | --- | --- | --- | --- |
| 1 × 200 B | 1,885 | 0.4 | 439 / 1,792 | 73 / 159 |
| 16 × 4 KiB | 1,654 | 108 | 490 / 2,467 | 84 / 179 |
| 16 × 16 KiB, empty log at the start | 1,322 | 346 | 627 / 2,590 | 84 / 209 |
| 16 × 16 KiB, full log | 1,259 | 330 | 700 / 2,572 | 98 / 233 |
| 1 × 1 MiB | 455 | 477 | 1,814 / 7,433 | 199 / 653 |
| 1,000 × 200 B | 528 | 105 | 1,407 / 7,754 | 755 / 363 |

Six more runs of the first row gave 1,313 to 2,261 batches/s, which misses the goal of several
thousand. A batch costs about 230 µs of CPU however small it is, against 60 µs for the bare system
calls; the difference was not profiled. Callers should flush about once a millisecond under load,
not once per entry.

A new log opens in 125 ms in a cold JVM. A log of 1 GiB opens in 1.1 to 1.6 s with entries of 4 KiB
or more. With 200-byte entries it takes 2.3 to 2.5 s, and took 2.5 to 2.9 s while replay allocated
two objects per entry (three alternating runs). A profile had put 60% of the samples in that
allocation, so the gain was smaller than expected. Reading and verifying do not overlap yet.

## Torn tail or corruption
This section's choice was later replaced: a manifest now seals every batch. See [K4](bugs/K4-damaged-last-write.md).

One batch is in flight at a time, and it starts on a 4 KiB boundary, so a torn write touches no
synced block. An invalid batch is corruption if the manifest says that it was durable, or if a later
batch exists. The manifest is written at open, at close and at each change of segments, which also
exposes a missing first or last segment.

After an unclean stop, damage to the last batch looks like a torn write. We first dropped such a batch,
and relied on peers that remember a higher position. Simulator seed 7,116,132 showed the flaw: the only
such peer was down, and the two others elected a leader without an acknowledged input.

| option | verdict |
| --- | --- |
| A node with a torn tail recovers from its peers | A power loss of all nodes can tear every tail. If one node then stays down, an intact majority would wait for it |
| A second fsync that marks the batch as durable | Adds an fsync to every commit |
| **A parity block after the batch, in the same write** | Chosen. Repairing a batch is right whether it was torn or damaged, so we need not know which |

The next batch overwrites the parity, so the log does not grow and earlier logs open unchanged. Each
write is 4 KiB longer. Damage to two of those blocks still opens as a torn tail, and so does damage to
one while a torn successor has replaced the parity; only peers then notice.

Three alternating runs of 15 s on an idle machine showed no cost. Saturation was 431, 522 and 479 thousand
events/s before, and 470, 475 and 502 with the parity and three unrelated fixes. The p50 at 150,000/s was
4.5 to 5.4 ms, and then 4.4 to 5.2.

Rejected without measuring:
- Several batches in flight. A later batch would no longer prove that an earlier one was durable.
- Continuing in the last block. It saves padding, but rewrites synced bytes.
- A new segment at each start. A crash loop would use a file per start. A nonce per start keeps the
  remains of torn batches out instead.
- Replacing the manifest by rename, which commits the file system's journal on the sync thread.
- Two manifest slots used in turn. Damage to the newer one looks like a torn write, and loses a
  segment silently. Both copies are written each time.

## Copies
See [restored copies](restored-copies.md).

## Space
`SpaceReclaimer` has the rules. Unreleased entries are copied forward only while at most half of the
log is live; otherwise a node that cannot checkpoint would copy its log in a circle. The log grows
in that case, and bounding it is up to admission control. The copies are `RELOCATE` records, because
appending the tail again would truncate it, and a crash in the middle would lose durable entries.

An idle node fills one 32 MiB file with zeros. If no spare file is ready, the newest segment grows
and writes do not wait. The index takes 24 bytes per entry, in arrays that double.

## Tests
`LogCrashTest` checks random writes, task orders, crashes (also during recovery), failed syncs, full
disks and bit flips against a model; 3,000 seeds passed. Crashing at each step of recovery found one
bug: a crash between setting a corrupt log aside and writing the new manifest made the next start
delete the damaged files.

Of eleven deliberate faults, such as an omitted sync, nine failed a test. The other two, in the
order in which recovery syncs and overwrites the manifest files, led to a test that they now fail.
