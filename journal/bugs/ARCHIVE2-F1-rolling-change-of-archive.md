# ARCHIVE2-F1: a restore during a rolling change of `archive.uri` repeated holds

- **Found by** a model tester of the archive's fixes. One node of three had the new URI when all were lost. The new archive was refused as incomplete. The old one resumed calls with archived intents, and 8 of 8 resent events placed a second hold.
- **Cause:** the barrier counts uploads to any location, and only the caller's archive gets its receipt. In the other archive, a partition that continued elsewhere looked like one that had stopped.
- **Fix:** a leader's notices already name its location. A follower with another one stores a committed index of that term in its own archive, once per term. While a partition's log ends before that index, a restore suspends all calls. A later leader's upload ends that state.
- **Options:** a receipt needs no new object, but fails `restore`, `backup verify` and `backup expire` of every replaced archive, even without such calls. Holding the calls while the leaders' locations differ needs a new peer format, and misses a new node that leads every partition.
- **Cost and limits:** one write per follower and term, only while locations differ. Format 4 readers ignore the directory. The calls do not wait for that write, so an archive lacks it if none of its nodes follows that leader, as with one replica, or if they cannot reach their store. That remainder is open, with an expected failure in the same test class.
- **Test:** `FirstBackupTest.callsStaySuspendedWhileALeaderHasUploadedToAnotherArchive`.
