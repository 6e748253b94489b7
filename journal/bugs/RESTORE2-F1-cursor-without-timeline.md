# RESTORE2-F1: the upgrade broke HTTP cursors that exclude a child

Found by a model tester, on a cluster that format 4 had restored and then split. After the upgrade, the parent's consumer got 409 for good, and its claim fenced the child's.

**Cause.** A cursor without a timeline counted as one of the founding timeline. So it forgot the children of later timelines, and then added them as new.

**Fix.** Such a cursor keeps the children that it knows. A partition that the cluster lacks is still a conflict.

**Cost.** If its excluded child is undone, and a new child of that parent gets the id before the cursor is used again, that child stays excluded.

**Test.** `CursorTokenTest`.
