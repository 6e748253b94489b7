# CONN2-F8: `dockslip submit` times out on a healthy cluster (open)

**Found by** a model tester of the clients.

**Symptom.** 60,000 small events went to one partition whose handler took 0.6 ms. The command exited with status 1 after about 11,500: the partition "did not accept" a position within 10 s, although it was accepting input throughout. That position is an internal encoding, not a line number.

**Cause.** The command's buffer of 8 MiB holds over 10 s of work, and `PartitionSender.checkDeadlines` counts from an input's submission.

**Fix.** None was attempted. The timeout could count from the partition's last progress, which [CONN2-F6](CONN2-F6-repeated-position-batch.md) needs too.

**Test.** `LargeBatchTest.batchDoesNotTimeOutWhileItsPartitionAdvances` is expected to fail. It uses a producer with the command's buffer and timeout.
