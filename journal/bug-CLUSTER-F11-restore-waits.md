# CLUSTER-F11: a restore waited forever for a running node

- **Found by** the independent cluster tester. 0 and 10 of 12 partitions served, and `status` asked to start a running node.
- **Cause:** the first election needs every voter of the copy's log. One such voter was no replica any more, so the poll was dropped. Another had a new address, which only the waiting control group could commit.
- **Fix:** the first election excludes the members that a later placement has replaced. A control replica that knows no leader tries the address in an unreachable member's report.
- **Tests:** `StaleCopyTest.restoreDoesNotWaitForARunningNodeThatIsNoLongerAReplica` and `restoreFindsANodeThatIsNoFounderAtItsNewAddress`.
- **Cost and limits:** none measured. A node must still reach a control replica to report, so two control replicas that are no founders cannot both change their addresses in one restore.
