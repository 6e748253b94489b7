# ELECT-F1: with five replicas and a slow voter, the leader changed without end

- **Found by** the independent audit of elections. Two of five nodes were down, and a third had fsyncs of 200 ms. Each transfer to the preferred leader
  failed, and was repeated after 4 s. The previous release had no such elections at 200 ms.
- **Cause:** the target timed out, granted the former leader's pre-vote, and withdrew in favor of the lower node id. As a follower, it ignored the late vote
  that the fix of [REPLIES-F2](REPLIES-F2-slow-voter.md) lets a candidate count.
- **Fix,** proposed by the audit: a pre-candidate with a pending election does not withdraw. Withdrawal only avoids split votes, so safety is unaffected.
- **Test:** `ElectionTest.transferCompletesWithASlowVoterAmongFive`.
- **Cost:** after a split vote, only the random timeouts separated the two candidates. That caused [QUORUM-F1](QUORUM-F1-repeated-split-votes.md), whose fix narrows the rule.
