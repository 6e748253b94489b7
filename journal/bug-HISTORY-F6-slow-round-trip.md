# HISTORY-F6: a leader with a round trip above 250 ms sends no call (open)

**Found by** the independent history tester: with a round trip of 300 ms, none of 20 calls was sent in 30 s.

**Cause.** A lease lasts 250 ms from the sending of its heartbeat, so it has expired when the response arrives.

**No fix has been tried.** Stepping down without a lease would help if one node is distant. If all links are slow,
it would add endless elections to a group that still commits.

**Test.** `SlowLinkTest.someLeaderHoldsLeaseDespiteHighLatencyOfPreferredLeader`, an expected failure.
