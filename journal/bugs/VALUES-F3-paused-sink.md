# VALUES-F3: a sink that was paused during its start superseded its successor

**Found by** the independent connector audit, by reading. No record was lost or repeated, but the wrong process ended.

**Cause.** An instance that has not committed knows a successor only by its [announcement](CONNECT-F4-sink-takeover.md), and
searched only the last 8,192 offsets. A busy successor soon passes that many.

**Fix.** Until its first commit, an instance searches everything after its own announcement.

**Test.** `TransactionWriterTest.instanceThatWasPausedDuringItsStartYieldsToABusySuccessor`.

**Cost and limits.** A longer read after a long pause. A process that is paused just before an announcement counts as the later one.
