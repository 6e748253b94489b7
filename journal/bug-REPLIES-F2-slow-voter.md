# REPLIES-F2: no leader is elected with a slow voter (open)

**Found by** the independent tester of retained replies. One of three nodes had fsyncs of 700 ms. When another stopped, partitions
stayed without a leader. Since K4's fix a write takes three fsyncs, and 200 ms cause outages that the previous release did not have.

**Cause, by reading.** `Candidate.onDurable` extends the election's timeout by the duration of its own fsync. A slower voter's
vote arrives after the candidate has started its next pre-vote, and is ignored.

**No fix was tried.** The tester suggests doubling the timeout after each failed election, or counting a late vote.

**Expected failure.** `DegradedDiskTest.failoverWithASlowVoterCompletes`.
