# RECEIVER-F1: a partition that has filled one receiver avoids nodes with space

- **Found by** the independent audit of the fix of MOVES-F2. A partition of 23 MiB was not rebuilt on a node with 146 MiB above its limit. Before that fix, it was rebuilt in 34 s.
- **Cause:** after one filled receiver, a partition's size is estimated as all data of its node.
- **It stayed open for a while.** It needs the sizes of single partitions, which share their files. The fix of MOVES-F2 stayed, because this cost redundancy and that bug refused input.
- **Fix:** leaders report the rows and the retained log of each partition, and `ReceiverCapacity` reserves their sum. The node's average remains for leaders of earlier formats.
- **Test:** `ControllerTest.averagePartitionThatHasFilledAReceiverIsRebuiltOnANodeWithSpace` failed before.
