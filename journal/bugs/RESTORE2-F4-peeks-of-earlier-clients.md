# RESTORE2-F4: an earlier client's peeks repeated emits after a restore

Found by a model tester, on real nodes. A program of format 4 that polled with `peekEmits` got 600 emits instead of 120.

**Cause.** The leader took the number of a peek without a history id for a sequence. An earlier client's position looks like a lost sequence, so each poll went back to the cut.

**Fix.** A client marks a sequence with history id -1. An unmarked number is a position if the output has it. A node of format 4 refuses the mark, and the client then asks without it.
Sending the mark only from format 5 on failed a test: a restored cluster starts at format 4, which is when a reader holds a lost sequence.

**Cost.** A second round trip for such a peek at a node of format 4.

**Test.** `RestoredOutputTest`.
