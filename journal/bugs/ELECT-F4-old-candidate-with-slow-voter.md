# ELECT-F4: a candidate of the previous release and an upgraded slow voter elect no leader (open)

- **Found by** the independent audit of elections. One node ran `3f50a6f`, an upgraded one had fsyncs of 150 ms, and the third was isolated. Some keys
  confirmed nothing within 60 s, against 2.6 s with `3f50a6f` on all nodes. They served once the faults ended.
- **Cause,** by reading: the write of a vote now takes three fsyncs, which outlasts the candidate's timeout. The fix of
  [REPLIES-F2](REPLIES-F2-slow-voter.md) needs a candidate that counts a late vote, and the previous release ignores it.
- **No fix was tried.** The candidate's code is released, and a vote that is sent before it is durable could elect two leaders.
- **Test:** `ElectionTest.candidateOfThePreviousReleaseWinsWithASlowVoter`, an expected failure. It models that candidate by dropping late votes.
