# RECEIVER-F1: a partition that has filled one receiver avoids nodes with space (open)

- **Found by** the independent tester of the fix of MOVES-F2. A partition of 23 MiB was not rebuilt on a node with 146 MiB above its limit. Before that fix, it was rebuilt in 34 s.
- **Cause:** after one filled receiver, a partition's size is estimated as all data of its node.
- **No fix was tried.** It needs the sizes of single partitions, which share their files. The fix of MOVES-F2 stays, because this costs redundancy and that bug refused input.
- **Test:** `ControllerTest.averagePartitionThatHasFilledAReceiverIsRebuiltOnANodeWithSpace` is the expected failure.
