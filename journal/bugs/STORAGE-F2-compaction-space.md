# STORAGE-F2: a compaction fills a low disk

**Found by** the independent storage audit: with 300 MB of map entries and 200 MiB free, all replicas filled their
disks and exited.

**Cause.** A compaction needs space for its output until it ends, and nothing compared that with the free space.

**Fix.** `CompactionGuard` polls the free space every 20 ms. Once running compactions have used two thirds of it, it
aborts them, and suspends the automatic compactions of their partitions until the space has grown by half or is twice
their size. Checkpoints do not wait for a suspended compaction. RocksDB no longer preallocates 70 MiB per output file.

**Wrong guesses.** The first fix canceled only the manual compaction that the report named. The script still failed:
RocksDB's automatic compaction of eight level-0 files filled the disk first. Comparing the input's size with the free
space was rejected, because it forbids exactly the compaction that frees the most, that of deleted emits.

**Test.** `DiskSpaceTest.compactionThatWouldFillTheDiskIsSuspendedUntilThereIsSpace` and
`abortedReclamationIsNoFailure`.

**Cost.** A thread per node. A suspended partition gains one table file per checkpoint, so its reads slow down.
