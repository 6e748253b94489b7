# HTTP-F7: a resumed `submit` or a retried batch hid its failures

**Found.** By the independent HTTP audit. The second run printed `0 failed` and exited with 0, with 10 dead
letters in the cluster.

**Cause.** Outcomes up to the resume position are deleted, and those positions were counted as plain
duplicates.

**Fix.** A dead letter holds its producer and position. `ListFailedInputs` selects a producer's from them,
`Producer.readEarlierFailures` pages through it, and both interfaces report the result.

**Test.** `HttpApiTest.retriedBatchReportsItsFailedEvent`,
`StreamCommandsTest.submitReportsDeadLettersAndRedriveAllKeepsTheirOrder`,
`RepeatedInputTest.nextInstanceReadsTheFailuresOfSettledPositions`.

**Attempts and cost.** Printing failures as they occur was rejected: the output of a killed process may be
lost, and the second run would still exit with 0. Keeping `FAILED` outcome rows would need deletions in every
command that removes a dead letter, and would miss older failures. The cost is a scan of all dead letters for
each resumed run and each batch with duplicates. Nothing is found while a node of the previous release runs. Requiring cluster format 3 failed the
audit's script, because a new cluster takes seconds to reach it; the client now asks the nodes.

**Replies.** A retried batch also lacked the replies of its duplicates. The producer of a batch now asks its partitions
to delete settled outcomes 10 to 22 minutes later, and `ListFailedInputs` lists the replies among them
(`HttpApiTest.retriedBatchReturnsItsReply`, `RepeatedInputTest.retainedRepliesOutlastAFailoverAndThenExpire`).
Releasing them with the next batch was rejected: a pipelining client sends that before it has the response, and a name's
last replies would stay for good. The cost is their disk space, outside `limits.backlog`, and one more request per partition
for a batch with duplicates. The retry's own outcome remains `accepted`.
