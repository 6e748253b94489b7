# KAFKA-F8: a sink could not read a day of commit markers

**Found by.** The independent connector audit.

**Symptom.** The sink had not started after 150 s.

**Cause.** Each attempt read the cursor topic from offset 0, with a deadline of 30 s.

**Fix.** It searches backwards in windows of doubling size, and times out only without progress.

**Test.** `KafkaSinkTest.restartReadsOnlyEndOfCursorTopic`.

**Cost.** None known. A new sink still reads a shared cursor topic whole.
