# LEDGER-F5: an idle producer closed normally after a restore had lost its inputs

**Found** by the independent history audit. A restore lost 800 of 1,000 confirmed inputs, and only a warning said so.

**Cause.** A producer learned of a restore from the answer to an input. On closing, a refused position update was only logged,
and a producer that had stored its position sent nothing.

**Fix.** On closing, each partition that accepted a batch gets an empty one that follows the last accepted position. A gap, or an
unknown producer, proves a loss and fails `close`. Every release answers this request, so the protocol is unchanged.

**Wrong guess.** The bug first stayed open because one error code stands for both a successor's fence and a restore's. But the
fence is the wrong question: a partition checks the gap before the restore's fence, and a restore that kept every input needs no error.

**Test.** `ResumePositionTest.idleInstanceFromBeforeARestoreFailsToClose`, and four cases beside it.

**Cost.** One more commit per used partition on closing, and up to 5 s while one of them is unavailable. Such a partition is not
checked. Neither is one that an anonymous producer has not used for an hour, where a loss cannot be told from an expiry.
