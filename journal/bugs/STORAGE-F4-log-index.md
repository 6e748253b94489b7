# STORAGE-F4: the index of the log fills the heap

**Found by** the independent storage audit: with a heap of 256 MiB and small events, a node ran out of heap after 6.1
million events, and again at its restart.

**Cause.** Each retained entry takes up to 48 bytes of heap, and only bytes of disk limited the entries.

**Fix.** The index has 1/8 of the heap. `SpaceReclaimer` shortens the retention in proportion when the entries exceed
that, down to two segments. Entries that are not checkpointed stay, as at any retention.

**Test.** `LogSpaceTest.retainsOnlyAsManyEntriesAsItsIndexHolds` and `indexBoundDiscardsNoUnreleasedEntry`.

**Cost.** Journals of small entries end before `log.retention`. A log that an earlier release has already let outgrow
the heap needs one start with a larger heap.
