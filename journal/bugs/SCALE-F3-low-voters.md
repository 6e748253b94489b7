# SCALE-F3: low disks were counted over voters and learners together

**Found by** the independent audit of large clusters. Three low learners blocked the input of three healthy voters. Two low voters
of three became a tolerated minority once two learners were added, filled their disks, and left the partition without a quorum.

**Cause.** `ShortageReports` compared the low nodes with all replicas of the placement.

**Fix.** It counts the voters of the replica's Raft membership. The placement cannot tell them, because it does not record
promotions and removals until a move ends.

**Test.** `ResourceLimitTest.learnersWithLowDisksDoNotBlockInput` and `learnersDoNotOutvoteVotersWithLowDisks`.

**Cost.** Input stays refused until the first low voter is replaced. A low learner keeps receiving the log, and stops once its disk is full.
