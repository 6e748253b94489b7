# STORAGE-F6: a truncated log segment counted as intact

**Found by** the independent storage audit.

**Symptom.** After a kill, one node's newest segment was cut from 32 MiB to 1 MiB. The node voted, and over 250 of 500
`PROCESSED` inputs were lost. Zeros from any batch to the segment's end passed as intact too.

The cause, the fix and the cost are those of [K4](K4-damaged-last-write.md). Recording the segment's length
would have detected truncation, but not zeros.

**Tests.** `LogTailDamageTest.reportsTruncationAtAnyBatch` and `reportsZerosFromAnyBatchToTheEnd`.
