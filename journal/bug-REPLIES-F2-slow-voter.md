# REPLIES-F2: no leader is elected with a slow voter (open)

**Found by** the independent tester of retained replies. One of three nodes had fsyncs of 700 ms. When another stopped, partitions
stayed without a leader.

**Cause, by reading.** `Candidate.onDurable` extends the election's timeout by the duration of its own fsync. A slower voter's
vote arrives after the candidate has started its next pre-vote, and is ignored.

**No fix was tried.**

**Expected failure.** `DegradedDiskTest.failoverWithASlowVoterCompletes`.
