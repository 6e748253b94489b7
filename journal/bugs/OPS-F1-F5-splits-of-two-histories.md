# OPS-F1, F5: a recovery mixed the splits of two histories

- **Found by** a model tester, on real nodes.
- **How it showed:** a node returned after `recover --lost-nodes`. If it knew a split that the recovered placement lacked, the parent never served again. If the recovered history had given the child's id to another split, keys read as empty (F1). If only the recovered history had split, `recover --source-node` kept that child, and the parent deleted the kept copy's rows of its range (F5).
- **Cause:** a child was identified by its id, which two histories issue independently. A new timeline dropped every child that it lacked, and `--source-node` replaced partitions one by one, whatever their descent.
- **Fix:** see [the design](../splits-of-two-histories.md).
  - `PlacementMerger` keeps the children of a parent that was not recovered. `SplitPlanner` leaves their ids free.
  - A node stores the splits that belong to its copies (`CopyLineages`), keeps a lost child as a diverged copy, and reports both in the poll.
  - `KeptSplits` gives `--source-node` the kept history's children, and empties or removes those of the discarded one.
  - `Lineage.isKnownTo` compares parent and first hash, so a wrong child stops a partition instead of answering.
  - A node's HTTP API connects a new client when a recovery has undone a split.
- **Cost:** one metadata value per timeline, and a field in the poll from format 5 on. A node with a lost child is not ready until it is emptied or chosen.
- **Limits:** `--source-node` is refused if it would remove a child whose id and parent no kept child has, and a partition without a kept copy would remain. A copy that diverged under an earlier release has no lineage, and a poll in format 4 carries none, so such a parent still waits for its child.
- **Test:** `SplitHistoryTest`.
