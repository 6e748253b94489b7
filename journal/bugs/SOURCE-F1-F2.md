# SOURCE-F1, SOURCE-F2: a source's stop, and its first new record

**Found by** the independent audit, on real nodes and a real broker.

**SOURCE-F1.** After SIGTERM of the connector, 21 of 200 timers fired as complete while the topic had unread records of up to 9 s.
Closing a client unregistered it, which is true only for a client whose input ends with it. A client that has declared a source time
now stays registered, so a stop counts like a crash: one wait of 3 s, and incomplete firings for a minute.
Test: `BufferedInputTest.closedClientOfASourceLeavesFiringsIncomplete`.

**SOURCE-F2.** Kafka was restored below aborted offsets that the source had passed. The restarted source applied 29 later records before the
conflict at those offsets stopped it. It now waits for the comparisons before it submits the first record at or above the resume position, and
again at the highest submitted position. Between those two, a record that one partition lacks can still be applied before another reports a conflict.
Test: `SourceTruncationTest.appliesNoRecordThatFollowsAReplacedOffset`.

**The rest of SOURCE-F2.** A restore replaces a suffix of the log, so the record at the highest submitted position is replaced if any is. The source now has the cluster compare that
record first, through `Producer.hasConflict`, which applies nothing and needs format 5. Submitting it first would settle the gaps below it. Stopping the producer at its first conflict would still apply a
record in an earlier gap, and waiting for each record's outcome would take a round trip for each of up to a second's records. If the last record is identical in both logs, the conflict is found as before.
Test: `SourceTruncationTest.appliesNoRecordThatPrecedesAReplacedOneWhichAnotherPartitionHas`.
