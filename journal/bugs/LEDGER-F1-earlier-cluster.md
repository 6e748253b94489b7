# LEDGER-F1: a producer of an earlier cluster stored its position in the new one

**Found.** By the independent history audit. A cluster was emptied and founded again while producer `feed` stayed open. A new instance resent 1 to 200, and the old one closed. The next instance resumed at 1000, so 800 events were `ACCEPTED` and never applied.

**Cause.** Epochs start at 1 in each founding, and a batch named only its epoch. A position update follows position 0, so it shows no gap.

**Fix.** A named producer's batches carry the random id of its opening, which the partition already stored. Another id is `FENCED`.

**Test.** `ResumePositionTest.instanceOfAnEarlierClusterCannotStoreItsPosition`.

**Attempts and cost.** A first epoch from the clock was rejected: the Kafka source counts openings by their epochs. Detecting the founding in the client was rejected, because terms and placement versions can repeat too. Each batch grows by 8 bytes. Clients of earlier releases send no id, and keep the bug.
