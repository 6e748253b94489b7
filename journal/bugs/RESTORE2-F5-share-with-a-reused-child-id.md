# RESTORE2-F5: a share's cursor hid an undone split whose id was reused

Found by a model tester, with the Python client. A restore undid a split, and a split in another member's share took the child's id. The consumer applied 18 resent emits twice, without an error.

**Cause.** A cursor's partition counted as undone only if the cluster lacked its id. The claim of the share then dropped that position, so no fetch checked it.

**Fix.** A partition that was split off in a later timeline than the cursor's is not the one that the cursor has read. It costs nothing.

**Limit.** The cursor does not name each child's parent. So the check misses a cursor of format 4, and a return to an earlier history in which another share's child had that id.

**Test.** `CursorTokenTest`.
