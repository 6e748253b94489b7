# RESTORE2-F2: a child reused the emit sequences of an undone one

Found by a model tester, on real nodes. A recovery undid a split and left another partition intact. That one's child got the undone id, and 12 of 12 identities named two emits.

**Cause.** The range of sequences came from the partition's own last recovery, which a child inherits from its parent.

**Fix.** A child's range is at least that of the cluster's last recovery before its split, which the placement has. It costs nothing.

**Test.** `UndoneChildOutputTest`.
