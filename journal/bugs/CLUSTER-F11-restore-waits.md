# CLUSTER-F11: a restore waited forever for a running node

- **Found by** the independent cluster audit. 0 and 10 of 12 partitions served, and `status` asked to start a running node.
- **Cause:** the first election needs every voter of the copy's log. One such voter was no replica any more, so the poll was dropped. Another had a new address, which only the waiting control group could commit.
- **Fix:** the first election excludes the members that a later placement has replaced. A control replica that knows no leader tries the address in an unreachable member's report.
- **Tests:** `StaleCopyTest.restoreDoesNotWaitForARunningNodeThatIsNoLongerAReplica` and `restoreFindsANodeThatIsNoFounderAtItsNewAddress`.
- **Cost and limits:** none measured.
- **Several new addresses:** we had listed two moved control replicas as open. A test showed that relayed reports already handle that, and that only the move of all of them waits. A control replica that reaches no other now reports to the members that it does reach, which then relay (`StaleCopyTest.restoreFindsSeveralControlReplicasAtNewAddresses`). Relays need format 3, and one member whose address the moved nodes know.
