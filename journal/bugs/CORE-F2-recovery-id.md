# CORE-F2: a restore got no new recovery id

- **Found by** the independent core audit. After an earlier restore with a fast clock, 20 of 20 new calls were sent at once, under the ids of lost calls.
- **Cause:** the term was the only trace of a restore, and the restored nodes adopted an intact node's higher term.
- **Fix:** the hard state keeps the id that the command chose. While it is set, a candidate whose log already has the recovery id of its term is refused, and the chosen id is advanced in steps of 97 days. The first version added one, which gave two restores the same id, inside the range of the previous recovery. The mark ends at a vote request for a first election, or at a leader's append. Polling all voters before answering was rejected: an old copy can list a voter that no longer exists.
- **Test:** `RestoreTest.restoreGetsARecoveryIdAboveThatOfAnEarlierOneWithAFastClock`.
- **Cost and limits:** a restored replica that misses the whole first election, and next sees a second one, suspends calls once more. From the code, an intact leader that was paused during the whole restore can still end the mark with an append.

**Since [the online recovery](../recovery.md):** The mark is gone. The placement holds the id, which exceeds all that the poll has found.
