# LEADS-F6: sets in state lost committed elements

**Found by** the independent audit of leads. 2 of 6 appointments remained of a `TreeSet` that compares a
transient field. Another set lost 2 of 5 stops when its class gained a field.

**Cause.** A set was proven from its elements alone, decoding ignored the result of `add`, and a changed class
lost the flag for a sorted collection.

**Fix.** A set whose elements define equality or order is decoded and compared at the write. The sorted flag
reaches a changed class. A stored set whose different elements would merge pauses its key.

**Test.** `setWhoseElementsWouldMergeIsRefused`, `storedSetWhoseElementsMergeCannotBeDecoded` and
`sortedCollectionsStaySortedInAChangedClass` in `StoredDataTest`.

**Cost.** One decoding per write of such sets. Not measured.
