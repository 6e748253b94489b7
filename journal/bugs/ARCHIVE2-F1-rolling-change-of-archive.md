# ARCHIVE2-F1: a restore during a rolling change of `archive.uri` repeated holds

- **Found by** a model tester of the archive's fixes. One node of three had the new URI when all were lost. The new archive was refused as incomplete. The old one resumed calls with archived intents, and 8 of 8 resent events placed a second hold.
- **Cause:** the barrier counts uploads to any location, and only the caller's archive gets its receipt. In the other archive, a partition that continued elsewhere looked like one that had stopped.
- **Fix:** a leader's notices already name its location. A follower with another one stores a committed index of that term in its own archive, once per term. While a partition's log ends before that index, a restore suspends all calls. A later leader's upload ends that state.
- **Options:** a receipt needs no new object, but fails `restore`, `backup verify` and `backup expire` of every replaced archive, even without such calls. Holding the calls while the leaders' locations differ needs a new peer format, and misses a new node that leads every partition.
- **Cost and limits:** one write per follower and term, only while locations differ. Format 4 readers ignore the directory.
- **Second fix:** the calls did not wait for that write, so an archive lacked it if none of its nodes followed that leader, as with one replica. In format 5, each answer to the barrier names its archive. If a round relies on several, the caller has one leader of each other archive store the indexes that it lacks, and waits for the confirmation (`ForeignIndexExchange`). It stops waiting once no leader uses that archive, and then needs a new round.
- **Rejected for the second fix:** holding the calls while locations differ is shorter, but blocks them for the whole rolling restart, and for good if two nodes reach one store by different paths.
- **Cost of the second fix:** three peer messages. While leaders' locations differ, each round writes up to one object per partition to each other archive.
- **What remains:** A cluster that still has format 4 names no archive, because a node of `103c1311` cannot read the new messages. That is the expected failure. If all leaders already use the new archive, that one is complete, and only followers mark the old one, so restore from the new one.
- **Tests:** `FirstBackupTest`: `callsStaySuspended*`, `callWaitsUntilTheOtherArchiveKnowsWhatItLacks` and `callStopsWaitingForAnArchiveThatNoLeaderUses`.
