# CONN2-F8: `dockslip submit` times out on a healthy cluster

**Found by** a model tester of the clients.

**Symptom.** 60,000 small events went to one partition whose handler took 0.6 ms. The command exited with status 1 after about 11,500: the partition "did not accept" a position within 10 s, although it was accepting input throughout. That position is an internal encoding, not a line number.

**Cause.** The command's buffer of 8 MiB holds over 10 s of work, and `PartitionSender.checkDeadlines` counts from an input's submission.

**Fix.** `ProducerSettings.withTimeoutRestartOnProgress()` counts the timeout of unaccepted inputs from their partition's last accepted batch, and the command uses it. Other producers keep the documented timeout from submission. A smaller buffer would only move the handler time at which the command fails. The error of a real outage still shows the encoded position.

**Tests.** `LargeBatchTest.batchDoesNotTimeOutWhileItsPartitionAdvances`, whose producer has the command's settings, and `timeoutThatRestartsOnProgressEndsInAnOutage`.
