# RESTORE3-F2: expiry deleted the call records of points that stayed restorable

Found by a model tester. After `backup expire`, a restore to a time before the expiry's succeeded, listed no lost call, and 20 of 20 resent holds got a second id.

**Cause.** Expiry keeps the log from the last checkpoint before its time, but deleted the records up to that time itself.

**Fix.** The records stay from the newest kept checkpoint of the timeline's first partitions on, since no earlier point can be restored.

That rule alone would keep an erased key's name in a quiet cluster forever: the erasure's checkpoint is the last one, and the record's object ends after it. So an object that can have been opened before a checkpointed erasure still expires by time.
Refusing every point before the expiry's time would have ended the way around a damaged object.

**What stays.** A point that precedes the expiry's time lacks the records up to 20 s after such an erasure. A point before a split lacks more, if the erasure was in the child.

**Cost.** Records stay as long as the log. Expiry reads one more segment per partition, and lists each ledger twice.

**Test.** `LostCallTest.expiryKeepsTheRecordsOfAnEarlierPointThatStaysRestorable`. `expiryDeletesOnlyTheRecordsThatNoKeptPointLoses` now causes a checkpoint first, and asserts the same.

On three real nodes, none of 20 keys with lost calls was paused before the fix, and all after it.
