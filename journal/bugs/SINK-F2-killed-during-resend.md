# A source that was killed during a resend reported lost records

Found by a model tester. After a recovery of some partitions, the connector was killed while it resent. Each later start exited with "Kafka has lost records", although Kafka was unchanged.

**Cause.** The resend moved the token's last record back, while its digest kept the later end. The next instance took each record between the two for a replacement.

**Fix.** The last record never moves back. The other suggestion, to resume right after the last record, would move an idle source back over transaction markers, whose deletion by retention would then stop it.

**Test.** `SourcePartitionTest.successorResumesFromATokenThatWasStoredDuringAResend`.

**Cost and limits.** A token that the previous release has stored in that state still needs `--skip-truncation-check` once.
