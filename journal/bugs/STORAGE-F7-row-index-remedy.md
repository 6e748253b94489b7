# STORAGE-F7: a full row index refuses the deletion of keys

**Found by** the independent storage audit: 13,000 keys filled an index that was documented to hold 32,768, and an
event that deletes a key was refused.

**Cause.** The limit refused all input. The index also has one slot per row, and a key with a large value and a map
has three rows.

**Fix.** At the limit, only input for keys that do not exist is refused, unless it is a repeat. Existing keys can
still add rows, so the excess is taken from the memory for rows, and all handlers stop at twice the limit (see K6).

**Not changed.** The capacity. Each row needs its slot, so the manual now says how many rows a key has.

**Test.** `ResourceLimitTest.keysCanBeDeletedWhileTheRowIndexIsFull`.

**Cost.** None below the limit.
