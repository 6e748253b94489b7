# OPS6-F2: a restore to just after a recovery ended the search for repeated messages

Found by a model tester. Three of four partitions were recovered from a copy, and the cluster was restored to 300 ms after they first served. After a resend, 265 of 3,403 invocations had run twice. A cut 4 s later had none.

**Cause.** The cut may have messages whose sending a recovery has lost. The receiver starts its search for them from the placement's recoveries, and a restored placement lists none.

**Fix.** The restore compares what each partition has received with what its senders have sent. If it has more, and has not stored those origins, the restore appends its id to the `ORPHAN_SEARCH` row, and the leader searches as after a recovery.
Searching after every restore was rejected: each receiver would refuse messages until its senders had answered. Listing the earlier recoveries in the placement would have changed every other reader of that list.

**Cost.** One optional field in a row of format 5. A leader of recovered or restored rows scans that table whenever the placement changes.

**Not tested.** A child that is still inactive at the cut has no received positions of its own, so it may get no search.

**Test.** `RestoredOrphanTest` fails without the fix at 0 and 50 ms after the recovery. The mutation `CUT_IGNORES_UNSENT_MESSAGES` replaces the same value, which now comes from `getSentSequence`.

**Lead, from reading only.** `RecoveredSenders.isPending` also misses the recoveries from before a restore, so an idle key might expire while messages to it are suspended.
