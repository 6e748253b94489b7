# HISTORY-F4: one large entry causes endless elections on slow links (open)

**Found by** the independent history tester: on links of 50 Mbit/s, an entry of 3.9 MB did not commit in 30 s.

**Cause.** An entry is one frame, heartbeats queue behind it, and only a complete frame counts as contact.

**No fix has been tried.** Received bytes should restart the election timer, without extending the lease.

**Test.** `SlowLinkTest.largeEntryCommitsWithoutElectionAtLowBandwidth`, an expected failure.
