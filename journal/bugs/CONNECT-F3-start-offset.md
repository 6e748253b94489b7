# CONNECT-F3, in the source: a restore rewound it past its start

**Found by** the independent connector audit. After a lossless restore, a `start = latest` source applied 900 older records. The
fix of CLUSTER-F1 caused that. [The client has its own part](CONNECT-F3-first-position.md).

**Cause.** The source used its resume position as its start offset too. A recovered partition without a position lowers that to 0.

**Fix.** A first run stores each start offset in a producer of its own, and reads it back as a highest position, which survives
on any partition. A source that `3f50a6f` started has none. It resumes at the lowest settled position of the recovered
partitions that have one: all inputs up to there were durable when that backup was taken. If none has one, it stops, and the
error names both ways to continue.

**Rejected.** The highest settled position, as in `3f50a6f`, which skips what a partial restore has lost. Storing the offset at
the upgrade as the start, which skips the records between an older backup and the upgrade.

**Test.** `SourceRestoreTest` and `ProducerIdentityTest`.

**Cost and limits.** One more producer per topic partition, open only during a start. For a source of `3f50a6f`, a recovered
partition without a position is assumed to be as recent as the other recovered ones. If its backup is older, the records that
it first received in between are not sent again. Such a backup can also hold an offset that retention has passed, and the source then
stops until it is run with `--skip-deleted-records`.
