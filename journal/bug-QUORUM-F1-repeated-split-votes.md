# QUORUM-F1: a slow voter makes split votes repeat (open)

- **Found by** the independent tester of the fix of ELECT-F1. Two of five replicas were down, and a third had fsyncs of 200 ms and paused for 4 s. The last of 32 partitions had a leader after 9 to 35 s, against 5 to 11 s before that fix, and 1 to 5 s on `3f50a6f`.
- **Cause, by reading:** the slow voter grants its pre-vote to both candidates within one tick, which cancels their random timeouts. Since that fix, neither withdraws.
- **No fix was tried.** Undoing that of ELECT-F1 would bring back leader changes without end, whereas each of these elections finished.
- **Test:** `ElectionTest.slowVoterDoesNotSynchronizeTheCandidates` is the expected failure.
