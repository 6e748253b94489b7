# Splits of two histories

A recovery can start without a node that later returns. Both histories may have split partitions by then, and both number their children from the same id.
[OPS-F1 and F5](bugs/OPS-F1-F5-splits-of-two-histories.md) showed the results: partitions that never serve, keys that read as empty, and deleted rows.

## The rule

A child belongs to the history of its parent's log. The placement must have the children of whichever log a parent continues.

| the parent | its children |
| --- | --- |
| Was not recovered | The returning node adds them to the new timeline |
| Was recovered without the returning copy | The node keeps them as diverged copies, and stores their definitions |
| Continues from that copy | Those definitions return to the placement. Children that the discarded history filled start empty, and the parent repeats their splits |
| Continues from that copy, and both histories have different children | The discarded history's are removed |

A child is discarded if the recovery in which its parent was split is not one from which the kept log descends. That needs no stored lineage, so it also works in format 4.

## Options

Only the chosen design was built, so there are no numbers. The others failed on paper.

- **Merge every returning child.** A recovered parent takes an active child for a lost cutover, and deletes the running history's rows of that range.
- **Treat every child that the kept copy's placement lacks as discarded.** That was my first rule. A copy may merely predate a split that both histories share, and the child then has the newer data.
- **Always remove the discarded children.** This is the simplest rule, but connected clients refuse a cluster that has undone a split, and the outboxes of other partitions keep a cursor for each child. Repeating the split keeps both intact. Removal remains for conflicts, and is refused if a partition of the running history, with its outboxes, would remain.
- **Skip ids after every recovery.** Both histories tend to split the same parent at the same hash. With equal ids that is one child, and with different ids a conflict. Ids are therefore skipped only while a partition without any copy may return, since no command could resolve that collision. The skip is the limit of partitions, so it needs no guess.
- **Refuse splits until the lost nodes are removed.** This prevents the conflicts, but stops automatic splits in a cluster that has just lost nodes.
- **Renumber a child.** Its id is in its log's name, its parent's rows, outboxes, cursors and the archive.
- **Read the children from the parent's rows.** A closed copy has not applied the end of its log, and the rows lack the founders and the grandchildren.

## What is left

- The refusal above, if a removed child has no kept child with its id and parent. With one, the running partitions' cursors pass to that child, and [the resend](messages-after-recovery.md) gives parent and child what each lacks. Without one, an outbox would have to delete the cursor, but it cannot tell a removed child from one that its node does not know yet. The archive's cut rules would also reject the messages that were received from that child.
- A copy that the previous release has kept, or a poll at format 4. That release stores no lineage and cannot read one, and a closed copy's rows lack it, as above. Not attempted again.
- If a split was pending in the kept copy's placement and finished in the running one, its child counts as discarded. Should the kept parent have cut over in that instant, the child waits for its keys, and its copies stay.
