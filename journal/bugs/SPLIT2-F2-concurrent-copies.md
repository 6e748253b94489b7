# SPLIT2-F2: concurrent splits filled the heap while their copies waited

- **Found by** a model tester. All 33 partitions of three nodes with 512 MiB were split by command, one node was killed, and handlers wrote 72,000 map entries per partition. The live heap reached 422 MB, and the other two nodes lost 81 leaderships. None exited, since a lost leadership frees its copy. Without the splits, they lost none.
- **Cause:** each copy kept up to 48 MiB of changed rows' keys, and only automatic splits are limited to one per node.
- **Fix:** the limit is divided by the number of pending children on the child's nodes, per replica. Up to three children keep the whole limit. A node that leads all copies holds at most three times that. The same run then had a live heap of at most 182 MB, lost no leader, and finished all splits once the node was back.
- **Rejected:** a counter per node. It is exact, but every end of a leadership would have to release its part.
- **Cost:** a copy among many starts again sooner while it waits for a replica.
- **Test:** `RangeExportTest.concurrentCopiesShareTheMemoryForChangedRows`.
