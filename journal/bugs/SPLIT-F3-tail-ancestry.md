# SPLIT-F3, CONN-F2, CONN-F3: `tail` omitted or reordered a moved key's emits

**Found by** the model testers of splits and of connectors.

**Symptom.** After a split, `tail --from-start` printed a key's emits 4, 5, 6, 1, 2, 3. With `--key` it printed only 4, 5, 6.

**Cause.** It read all partitions side by side, or only the key's current one. The holds that order a subscription do not apply to a reader without a cursor.

**Fix.** `tail` reads all of a key's owners, and holds a child's first page until it has printed the parent up to an end that it asked for after it learned of the child.
That also covers a split during the command. A peek at the end of an output is now answered after a commit, since a replaced leader would name too early an end.

**Cost.** One request per child. While a parent is unavailable, its children's emits are not printed.

**Test.** `TailSplitTest`.
