# RESTORE2-F3: a consumer missed an undone child after skipped ids

Found by a model tester, on real nodes. After a recovery had left out a partition, a split got id 4096. A restore undid it, and a consumer applied 12 resent emits twice, without an error.

**Cause.** Two fixes met: the search for cursors of undone splits assumed consecutive ids, and the fix of OPS-F1 skips ids.

**Fix.** The search also starts from the id that such a split gets.

**Cost.** At least 16 more claims in the cursor store when a consumer starts in a recovered or restored cluster. A child behind two such skips, both undone at once, is still missed.

**Test.** `UndoneChildOutputTest`.
