# RESTORE2-F5: a share's cursor hid an undone split whose id was reused

Found by a model tester, with the Python client. A restore undid a split, and a split in another member's share took the child's id. The consumer applied 18 resent emits twice, without an error.

**Cause.** A cursor's partition counted as undone only if the cluster lacked its id. The claim of the share then dropped that position, so no fetch checked it.

**Fix.** A partition that was split off in a later timeline than the cursor's is not the one that the cursor has read. It costs nothing.

**Second fix.** That missed a cursor of format 4, which names no timeline, and a return to an earlier history in which another share's child had the id. A fetch checks each position that a claim keeps, so only the omitted ones need a check.
With a cursor that may be from an earlier timeline, a claim now gets 409 if it omits a child whose emits were read, and the child's founding partition is not in the cursor.

| other option | verdict |
| --- | --- |
| Store each child's parent in the cursor | Existing cursors lack it |
| Ask the partition whether it has the omitted position | It forgets its history once the other member has acknowledged past it |
| Compare the cursor's last known child with the placement | Misses an older sibling, if the last child's id returns to the same parent |

**Cost.** An instance that had listed another share's child gets a needless 409 if it drops that child in its first claim after a restore.

**Test.** `CursorTokenTest`.
