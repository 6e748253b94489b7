# QUORUM-F1: a slow voter makes split votes repeat

- **Found by** the independent audit of the fix of ELECT-F1. Two of five replicas were down, and a third had fsyncs of 200 ms and paused for 4 s. The last of 32 partitions had a leader after 9 to 35 s, against 5 to 11 s before that fix, and 1 to 5 s on `3f50a6f`.
- **Cause, by reading:** the slow voter grants its pre-vote to both candidates within one tick, which cancels their random timeouts. With that fix, neither withdrew.
- **Wrong guess:** we took this for a delay, and meant to list it. Its expected failure then found no leader in 600 s of virtual time, because simulated fsyncs do not vary.
- **Fix:** a pre-candidate withdraws again, unless the other one has voted for it in the pending election. That holds in a transfer, and never after a split vote between the two.
- **Test:** `ElectionTest.slowVoterDoesNotSynchronizeTheCandidates`, which fails without the fix, and passes without the slow disk.
- **Cost:** a candidate that withdraws ignores a late vote, and its rival needs one more election.
